package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** A move completes, but its primary never learns of that. */
final class DelayedMoveScenarioTest extends ShardScenario {
  DelayedMoveScenarioTest() {
    super(4, SERVER_SETTINGS);
  }

  @Test
  void formerWitnessSuppliesWhatEveryMemberHasLost() {
    removeBackup2();
    waitUntil(() -> getConfiguration().getCopyCount() == 3);
    var proposals = selectProposals(primary).drop();
    restart(backup2);
    waitUntil(proposals::wasSent);
    messages.select(Report.class).drop();
    var oldDisk = backup2.getDisk().takeSnapshot();
    append("b");

    Runnable resumeViews = freezeViews();
    proposals.stopDropping();
    waitForMembers(primary, backup1, backup2);
    wipe(primary, backup1);
    powerOff(backup2);
    backup2.getDisk().restoreSnapshot(oldDisk);
    resumeViews.run();
    runFor(ofSeconds(1));

    recoverFromLastDisk();

    assertEntries("a", "b");
  }

  @Test
  void formerWitnessStaysAHolderWhenTheLostMembersAreRemoved() {
    removeBackup2();
    waitUntil(() -> getConfiguration().getCopyCount() == 3);
    int witnessId = getConfiguration().witnesses().getFirst().member().serverId();
    append("b");
    var proposals = selectProposals(primary).drop();
    restart(backup2);
    waitUntil(proposals::wasSent);
    var releases =
        selectProposals(primary)
            .where(
                propose ->
                    propose.proposals().getFirst().reason().equals("every target is a member"))
            .drop();
    powerOff(cluster.getServer(witnessId));
    wipe(backup1, backup2);
    runFor(ofSeconds(1)); // The primary must know of the failures before the join is decided.

    proposals.stopDropping();
    waitForMembers(primary, backup1, backup2);
    waitForMembers(primary);
    assertThat(releases.wasSent()).isFalse();

    wipe(primary);
    recoverAsAdvised();

    assertThat(decode(readSurvivingEntries(LOG))).contains("b");
  }
}

package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Commit;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Published failures in which a change of membership lost data or blocked writes. */
final class ReconfigurationScenarioTest extends ShardScenario {
  /** Elasticsearch #7572, BookKeeper #1591: a primary drops a backup on its own authority. */
  @Test
  void primaryWaitsForBackupUntilRemovalCommits() {
    var removal = selectProposals(primary).drop();
    var takeover = selectProposals(backup1).drop();
    cutLinks(primary, List.of(backup1));
    cutLinks(primary, cluster.getControllers());
    PendingAppend append = beginAppendWithout(backup1, "n");
    waitUntil(removal::wasSent);
    assertPending(append.future());

    takeover.stopDropping();
    waitForMembers(backup1, backup2);

    assertEntryNumber(append.future(), 2);
    assertEntries("a", "n");
  }

  /** KAFKA-7128: a new primary admits a joiner at its own stale commit point. */
  @Test
  void joinerMustReachStartOfEpoch() {
    removeBackup2();
    messages.select(Commit.class).from(primary).drop();
    append("n");
    var floors = messages.select(RaiseFloors.class).drop();
    var records = messages.select(Replicate.class).to(backup2).drop();
    failOver(backup1);
    var staleProgress = messages.select(Acknowledge.class).from(backup2);
    restart(backup2);
    waitUntil(staleProgress::wasSent);
    runFor(ofSeconds(1));
    assertThat(getMembers()).containsExactly(backup1);

    floors.stopDropping();
    records.stopDropping();
    waitForMembers(backup1, backup2);
    failOver(backup2);

    assertEntries("a", "n");
  }

  /** KAFKA-14144: a lost reply leaves a primary proposing against an old version for ever. */
  @Test
  void primaryLearnsOutcomeOfRepeatedProposal() {
    Runnable unfreezeViews = freezeViews();
    removeBackup2();
    PendingAppend append = beginAppend(caller, "n");
    waitUntil(selectProposals(primary)::wasSent);
    assertPending(append.future());

    unfreezeViews.run();

    assertThat(awaitResult(append.future())).isEqualTo(new Acknowledgment(2, 2, 2));
    restart(backup2);
    waitForMembers(primary, backup1, backup2);
    assertThat(append("o")).isEqualTo(new Acknowledgment(3, 3, 3));
  }

  /** KAFKA-13091: the commit point stays behind after a removal until more traffic arrives. */
  @Test
  void removalCommitsPendingAppendWithoutFurtherTraffic() {
    PendingAppend append = beginAppendWithout(backup2, "n");
    var writes = messages.select(Write.class);
    var acknowledgments = messages.select(Acknowledge.class);

    powerOff(backup2);

    assertThat(awaitResult(append.future())).isEqualTo(new Acknowledgment(2, 2, 2));
    assertThat(writes.getSent()).isEmpty();
    assertThat(acknowledgments.getSent()).isEmpty();
  }

  /** Elasticsearch #14671: a stale copy is promoted because no current one is running. */
  @Test
  void removedPrimaryIsNeverPromoted() {
    network.partition(List.of(primary.getMachine()));
    waitUntil(() -> !getMembers().contains(primary));
    append("n");
    powerOff(backup1, backup2);

    network.healAllLinks();
    assertUnavailable();
    powerOff(primary);
    restart(primary);
    assertUnavailable();

    assertThat(getMembers()).doesNotContain(primary);
    restart(backup1, backup2);
    assertEntries("a", "n");
  }

  /** KIP-966: the last member loses data, leads again, and the others truncate to match it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soleMemberCannotLeadAfterLosingData(boolean emptyDisk) {
    // Without a reported position, only the floor reveals the old disk.
    var reports = messages.select(Report.class).from(primary).drop();
    Snapshot oldDisk = primary.getDisk().takeSnapshot();
    append("n");
    powerOff(backup1, backup2);
    waitForMembers(primary);
    wipe(primary);
    reports.stopDropping();
    if (!emptyDisk) {
      primary.getDisk().restoreSnapshot(oldDisk);
    }

    restart(primary);
    assertUnavailable();

    restart(backup1, backup2);
    assertThat(append("o").lastEntryNumber()).isEqualTo(3);
    assertEveryReplicaHolds("a", "n", "o");
  }

  /** KIP-966: entries that only the last member held are lost, and their numbers are reissued. */
  @Test
  void sealedShardServesEntriesOfFormerMembersAndReusesNoNumber() {
    append("n");
    runFor(ofSeconds(1));
    powerOff(backup1, backup2);
    assertThat(append("lost")).isEqualTo(new Acknowledgment(3, 3, 1));
    wipe(primary);
    restart(primary, backup1, backup2);
    assertUnavailable();

    awaitResult(cluster.getAdmin().salvage(0));

    assertSealed(client.append(LOG, encode("o")));
    assertEveryReplicaIsSealedWith("a", "n");
  }

  /**
   * Elasticsearch #20031: a new configuration leader lacks a removal, and promotes a stale copy.
   */
  @Test
  void removalSurvivesControllerFailover() {
    ClusterNode leader = findController(ControllerRole.LEADER);
    ClusterNode lagging = findController(ControllerRole.FOLLOWER);
    network.partition(List.of(lagging.getMachine()));
    cutLinks(backup1, listOtherServers(backup1));
    messages.select(ViewUpdate.class).to(backup1).drop();
    var staleProposals = selectProposals(backup1).drop();
    waitForMembers(primary, backup2);
    append("n");
    waitUntil(staleProposals::wasSent);

    powerOff(leader, primary);
    messages.stopDropping();
    network.healAllLinks();
    waitUntil(() -> !getMembers().contains(primary));

    assertThat(getMembers()).startsWith(backup2);
    assertEntries("a", "n");
  }
}

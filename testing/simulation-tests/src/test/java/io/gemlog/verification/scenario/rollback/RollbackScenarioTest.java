package io.gemlog.verification.scenario.rollback;

import static java.time.Duration.ofSeconds;

import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** Two members lose synced writes that the controllers have not yet heard of. */
final class RollbackScenarioTest extends ShardScenario {
  @Test
  void intactMemberThatRestartsLastRecoversTheShard() {
    restartTwoMembersWithout("n");
    runFor(ofSeconds(10));

    restart(backup2);

    assertEveryReplicaHolds("a", "n");
  }

  @Test
  void declaringTheLastDiskLostEndsTheWait() {
    restartTwoMembersWithout("lost");
    assertUnavailable();

    awaitResult(cluster.getAdmin().declareLost(backup2.getId()));

    replaceRefusedClient();
    assertEntries("a");
  }

  private void restartTwoMembersWithout(String entry) {
    var reports = messages.select(Report.class).drop();
    Snapshot primaryDisk = primary.getDisk().takeSnapshot();
    Snapshot backupDisk = backup1.getDisk().takeSnapshot();
    append(entry);
    powerOff(primary, backup1, backup2);
    primary.getDisk().restoreSnapshot(primaryDisk);
    backup1.getDisk().restoreSnapshot(backupDisk);
    reports.stopDropping();
    restart(primary, backup1);
  }
}

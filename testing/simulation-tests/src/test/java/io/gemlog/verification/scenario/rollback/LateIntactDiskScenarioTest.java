package io.gemlog.verification.scenario.rollback;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two members are rolled back unnoticed, and the third returns after a limited {@code
 * cold-recovery-wait}.
 */
final class LateIntactDiskScenarioTest extends ShardScenario {
  LateIntactDiskScenarioTest() {
    super(/* serverCount= */ 3, SERVER_SETTINGS.with(NodeSettings.COLD_RECOVERY_WAIT, "2s"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void intactMemberKeepsItsEntriesAndTheStatusReportsTheLoss(int idleMillis) {
    var reports = messages.select(Report.class).drop();
    Snapshot primaryDisk = primary.getDisk().takeSnapshot();
    Snapshot backupDisk = backup1.getDisk().takeSnapshot();
    append("b");
    append("c");
    runFor(ofMillis(idleMillis));
    powerOff(primary, backup1, backup2);
    primary.getDisk().restoreSnapshot(primaryDisk);
    backup1.getDisk().restoreSnapshot(backupDisk);
    reports.stopDropping();
    restart(primary, backup1);
    runFor(ofSeconds(10));

    restart(backup2);
    runFor(ofSeconds(10));

    BlockedShard blocked = waitForBlockedShard();
    assertThat(blocked.reason()).contains(backup2.toString());
    assertThat(blocked.command()).contains("accept-loss");
    assertThat(readDisk(backup2)).containsExactly("a", "b", "c");
    acceptLoss();
    waitUntil(() -> getBlockedShards().isEmpty());
  }
}

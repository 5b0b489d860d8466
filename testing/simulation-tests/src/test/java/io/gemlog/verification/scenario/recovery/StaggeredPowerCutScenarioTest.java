package io.gemlog.verification.scenario.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.LoadedScenario;
import java.util.List;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some servers lose power under load, and a little later all machines do. */
@ParameterizedClass(name = "min-replicas={0}")
@ValueSource(ints = {1, 2})
final class StaggeredPowerCutScenarioTest extends LoadedScenario {
  StaggeredPowerCutScenarioTest(int minReplicas) {
    super(Settings.DEFAULTS.with(ReplicationSettings.MIN_REPLICAS, minReplicas));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void emptyDiskOnOneOfTheLastTwoServersLosesNothing(int otherServerId) {
    continueWithServers(1, otherServerId);
    powerOffCluster();
    wipe(cluster.getServer(1));

    restart(cluster.getNodes().toArray(ClusterNode[]::new));
    confirmLastDisks();
    recoverCluster();

    assertEveryLogIsWhole();
    assertThat(listCopyCounts()).contains(2).doesNotContain(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 2_000})
  void oldDiskOnOneOfTheLastTwoServersLosesNothing(int diskAgeMillis) {
    continueWithServers(1, 4);
    Snapshot oldDisk = cluster.getServer(1).getDisk().takeSnapshot();
    runFor(ofMillis(diskAgeMillis));
    powerOffCluster();
    cluster.getServer(1).getDisk().restoreSnapshot(oldDisk);

    restart(cluster.getNodes().toArray(ClusterNode[]::new));
    confirmLastDisks();
    recoverCluster();

    assertEveryLogIsWhole();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void shardsResumeOnceAServerThatStaysDownIsDeclaredLost(int absentServerId) {
    powerOff(cluster.getServer(1));
    runFor(ofMillis(1_500));
    powerOffCluster();

    cluster.getNodes().stream()
        .filter(node -> !node.equals(cluster.getServer(absentServerId)))
        .forEach(this::restart);
    runFor(ofMinutes(2));
    assertThat(getBlockedShards())
        .isNotEmpty()
        .extracting(BlockedShard::command)
        .containsOnly("gemlog admin declare-lost " + cluster.getServer(absentServerId));
    awaitResult(cluster.getAdmin().declareLost(absentServerId));
    reopenBlockedShards();

    assertEveryLogIsWhole();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void emptyDiskOnOneOfTheLastTwoServersNeedsNoOperatorIfTheOtherOnlyCrashed(int otherServerId) {
    continueWithServers(1, otherServerId);
    crash(cluster.getServer(otherServerId));
    wipe(cluster.getServer(1));

    recoverCluster();

    assertEveryLogIsWhole();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void shardsResumeAfterCrashesWhileOneOfTheLastServersStaysDown(int absentServerId) {
    powerOff(cluster.getServer(1));
    runFor(ofMillis(1_500));
    ClusterNode absent = cluster.getServer(absentServerId);
    powerOff(absent);
    cluster.getNodes().forEach(this::crash);

    cluster.getNodes().stream().filter(node -> !node.equals(absent)).forEach(this::restart);

    assertEveryLogIsWhole();
  }

  /** Runs {@code reopen} for each blocked shard. The status must advise no other command. */
  private void confirmLastDisks() {
    runFor(ofSeconds(10));
    for (BlockedShard blocked : getBlockedShards()) {
      assertThat(blocked.command()).isEqualTo("gemlog admin reopen " + blocked.shard());
      awaitResult(cluster.getAdmin().reopen(blocked.shard()));
    }
  }

  private List<BlockedShard> getBlockedShards() {
    return awaitResult(cluster.getAdmin().getStatus()).blockedShards();
  }

  private void continueWithServers(int firstId, int secondId) {
    cluster.getServers().stream()
        .filter(server -> server.getId() != firstId && server.getId() != secondId)
        .forEach(this::powerOff);
    runFor(ofSeconds(3));
  }
}

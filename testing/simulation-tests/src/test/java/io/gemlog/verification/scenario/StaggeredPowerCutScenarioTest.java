package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some servers lose power under load, and a little later all machines do. No operator acts. */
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

    recoverCluster();

    assertEveryLogIsWhole();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void shardsResumeWhileOneOfTheLastServersStaysDown(int absentServerId) {
    powerOff(cluster.getServer(1));
    runFor(ofMillis(1_500));
    powerOffCluster();

    cluster.getNodes().stream()
        .filter(node -> !node.equals(cluster.getServer(absentServerId)))
        .forEach(this::restart);

    assertEveryLogIsWhole();
  }

  private void continueWithServers(int firstId, int secondId) {
    cluster.getServers().stream()
        .filter(server -> server.getId() != firstId && server.getId() != secondId)
        .forEach(this::powerOff);
    runFor(ofSeconds(3));
  }
}

package io.gemlog.verification.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers start without their disks at feature level 1, and get them back at level 2. */
final class UpgradeOnEmptyDisksScenarioTest extends DiskExchangeScenario {
  private static final int SNAPSHOT_INTERVAL_ENTRIES = 4096;

  @Override
  void prepareMachines() {
    cluster.getNodes().forEach(node -> node.getMachine().setMaxProtocolVersion(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void serviceResumesWhenTheIntactDisksReturn(int emptyStartCount) {
    List<ClusterNode> servers = cluster.getServers();
    var intactDisks = restartOnEmptyDisks(servers);
    for (int count = 1; count < emptyStartCount; count++) {
      restartOnEmptyDisks(servers);
    }

    assertServiceResumesAtLevel2(intactDisks);
  }

  @Test
  void replacedDisksOutliveASnapshotOfTheControllers() {
    var intactDisks = restartOnEmptyDisks(cluster.getServers());
    for (int count = 0; count < SNAPSHOT_INTERVAL_ENTRIES; count++) {
      awaitResult(cluster.getAdmin().undrain(primary.getId()));
    }

    assertServiceResumesAtLevel2(intactDisks);
  }

  @Test
  void replacedDisksOutliveAForcedRecovery() {
    var intactDisks = restartOnEmptyDisks(cluster.getServers());
    restartOnEmptyDisks(cluster.getControllers().subList(0, 2));
    awaitResult(cluster.getAdmin().forceRecovery());
    runFor(Duration.ofSeconds(10));

    assertServiceResumesAtLevel2(intactDisks);
  }

  private void assertServiceResumesAtLevel2(List<Snapshot> intactDisks) {
    stopAndCopyDisks(cluster.getNodes());
    cluster.getNodes().forEach(node -> node.getMachine().setMaxProtocolVersion(2));
    startNodes(cluster.getNodes());
    assertThat(awaitResult(cluster.getAdmin().getView()).getFeatureLevel()).isEqualTo(2);
    assertUnavailable();

    restartOnDisks(cluster.getServers(), intactDisks);

    append("b");
    assertEveryReplicaHolds("a", "b");
  }
}

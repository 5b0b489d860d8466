package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.server.DataServer;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every disk but the primary's returns to a snapshot, and the cluster continues without it. */
final class PartialRollbackScenarioTest extends DiskExchangeScenario {
  PartialRollbackScenarioTest() {
    network.removeObserver(cluster.getMonitor());
  }

  @Test
  void diskWithReusedEpochsStaysOutAndKeepsItsEntries() {
    List<ClusterNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(primary)).toList();
    List<Snapshot> oldDisks = others.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    cluster.getNodes().forEach(this::powerOff);
    recoverCluster();
    append("old");
    runFor(ofSeconds(2));
    powerOff(primary);
    restartOnDisks(others, oldDisks);
    client = createCaller(cluster.getServerAddresses()).client();
    append("new");
    // The view's index passes the one that the primary has stored.
    for (int count = 0; count < 20; count++) {
      awaitResult(cluster.getAdmin().drain(backup2.getId()));
      awaitResult(cluster.getAdmin().undrain(backup2.getId()));
    }

    primary.endSupervision();
    var process = primary.getMachine().startNode(DataServer::start, primary.getSettings());
    runFor(ofSeconds(10));

    assertThat(readDisk(primary)).containsExactly("a", "old");
    assertThat(awaitResult(cluster.getAdmin().getView()).getShard(0).findMember(primary.getId()))
        .isNull();
    assertThat(process.getFailure()).hasMessageContaining("rolled back");
    assertEntries("a", "new");
  }
}

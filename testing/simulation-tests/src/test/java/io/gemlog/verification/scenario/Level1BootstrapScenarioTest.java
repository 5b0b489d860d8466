package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.server.DataServer;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node of a cluster at feature level 1, which has no bootstrap id, meets a later cluster. */
final class Level1BootstrapScenarioTest extends DiskExchangeScenario {
  Level1BootstrapScenarioTest() {
    super(/* serverCount= */ 4);
    network.removeObserver(cluster.getMonitor());
  }

  @Override
  void prepareMachines() {
    setProtocolVersion(1);
  }

  @Test
  void upgradedControllerKeepsItsLogAndStaysOut() {
    List<ClusterNode> replaced = cluster.getControllers().subList(0, 1);
    List<Snapshot> earlierDisk = stopAndCopyDisks(replaced);
    stopAndCopyDisks(cluster.getNodes());
    setProtocolVersion(2);
    recreateCluster(cluster.getNodes());
    for (int count = 0; count < 3; count++) {
      stopAndCopyDisks(cluster.getControllers());
      startNodes(cluster.getControllers());
    }

    restartOnDisks(replaced, earlierDisk);

    assertThat(wasLogged("rejoining under a new identity")).isFalse();
    assertThat(getStatus().isAtFullStrength()).isTrue();
  }

  @Test
  void upgradedControllerOfALaterGenerationDoesNotStopTheGroup() {
    List<ClusterNode> replaced = cluster.getControllers().subList(0, 1);
    restartOnEmptyDisks(cluster.getControllers());
    awaitResult(cluster.getAdmin().forceRecovery());
    runFor(ofSeconds(5));
    List<Snapshot> earlierDisk = stopAndCopyDisks(replaced);
    stopAndCopyDisks(cluster.getNodes());
    setProtocolVersion(2);
    recreateCluster(cluster.getNodes());

    restartOnDisks(replaced, earlierDisk);

    assertThat(getStatus().isAtFullStrength()).isTrue();
  }

  @Test
  void upgradedServerThatKeptRunningDoesNotDisturbTheNewCluster() {
    stopAndCopyDisks(List.of(primary));
    primary.getMachine().setMaxProtocolVersion(2);
    startNodes(List.of(primary));
    for (int count = 0; count < 5; count++) {
      stopAndCopyDisks(List.of(backup2));
      startNodes(List.of(backup2));
    }
    List<ClusterNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(primary)).toList();
    stopAndCopyDisks(others);
    setProtocolVersion(2);

    recreateCluster(others);

    assertThat(getStatus().servers()).hasSize(3);
    assertThat(getStatus().isAtFullStrength()).isTrue();
    assertThat(readDisk(primary)).containsExactly("a");
  }

  @Test
  void clusterAtLevel1RefusesADiskOfTheEarlierBootstrap() {
    List<Snapshot> earlierDisk = stopAndCopyDisks(List.of(primary));
    recreateCluster(cluster.getNodes());
    stopAndCopyDisks(cluster.getNodes());
    setProtocolVersion(2);
    backup2.getMachine().setMaxProtocolVersion(1);
    startNodes(cluster.getNodes());

    stopAndCopyDisks(List.of(primary));
    primary.endSupervision();
    primary.getDisk().restoreSnapshot(earlierDisk.getFirst());
    primary.getMachine().startNode(DataServer::start, primary.getSettings());
    runFor(ofSeconds(10));

    assertThat(getStatus().servers()).filteredOn(ClusterStatus.ServerStatus::live).hasSize(3);
    assertThat(primary.getMachine().getProcess().getFailure())
        .hasMessageContaining("do not know this disk");
    assertThat(readDisk(primary)).containsExactly("a");
  }

  @Test
  void clusterAtLevel1AcceptsADiskThatTheServerHadBefore() {
    List<Snapshot> ownDisk = restartOnEmptyDisks(List.of(primary));

    restartOnDisks(List.of(primary), ownDisk);

    assertThat(getStatus().isAtFullStrength()).isTrue();
    assertEntries("a");
  }

  private void recreateCluster(List<ClusterNode> nodes) {
    restartOnEmptyDisks(nodes);
    awaitResult(cluster.getAdmin().bootstrap(1, nodes.size() - cluster.getControllers().size()));
    runFor(ofSeconds(10));
  }

  private ClusterStatus getStatus() {
    return awaitResult(cluster.getAdmin().getStatus());
  }

  private void setProtocolVersion(int version) {
    cluster.getNodes().forEach(node -> node.getMachine().setMaxProtocolVersion(version));
  }
}

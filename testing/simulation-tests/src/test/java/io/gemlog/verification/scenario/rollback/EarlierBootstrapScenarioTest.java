package io.gemlog.verification.scenario.rollback;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.server.DataServer;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of an earlier cluster with the same {@code cluster-id} meets the current one. */
final class EarlierBootstrapScenarioTest extends DiskExchangeScenario {
  private final List<ClusterNode> nodes = cluster.getNodes();

  EarlierBootstrapScenarioTest() {
    super(4);
    network.removeObserver(cluster.getMonitor());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverWithAnUnknownIdIsRefused(boolean withoutClusterFile) {
    stopAndCopyDisks(List.of(primary));
    recreateClusterWithout(primary);

    assertRefusesDisk(primary, withoutClusterFile);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverWithAKnownIdIsRefused(boolean withoutClusterFile) {
    Snapshot earlierDisk = stopAndCopyDisks(List.of(primary)).getFirst();
    recreateClusterWithout(null);
    stopAndCopyDisks(List.of(primary));
    primary.getDisk().restoreSnapshot(earlierDisk);

    assertRefusesDisk(primary, withoutClusterFile);
  }

  @Test
  void serverWithoutItsClusterFileIsRecognizedByItsDisk() {
    stopAndCopyDisks(List.of(primary));
    primary.getDisk().flipBit("cluster", 100);
    startNodes(List.of(primary));

    assertThat(awaitResult(cluster.getAdmin().getStatus()).isAtFullStrength()).isTrue();
  }

  @Test
  void serverThatKeptRunningDoesNotDisturbTheNewCluster() {
    for (int count = 0; count < 5; count++) {
      stopAndCopyDisks(List.of(backup2));
      startNodes(List.of(backup2));
    }
    recreateClusterWithout(primary);
    runFor(ofSeconds(10));

    assertThat(primary.getMachine().isRunning()).isTrue();
    assertThat(awaitResult(cluster.getAdmin().getStatus()).servers()).hasSize(3);
    assertServesNewCluster();
  }

  @Test
  void controllerDiskOfTheEarlierClusterDoesNotBlockARestart() {
    List<ClusterNode> controllers = cluster.getControllers();
    List<ClusterNode> replaced = controllers.subList(0, 1);
    restartOnEmptyDisks(controllers);
    awaitResult(cluster.getAdmin().forceRecovery());
    runFor(ofSeconds(5));
    List<Snapshot> earlierDisk = stopAndCopyDisks(replaced);
    recreateClusterWithout(null);

    restartOnDisks(replaced, earlierDisk);

    assertThat(awaitResult(cluster.getAdmin().getStatus()).isAtFullStrength()).isTrue();
    assertServesNewCluster();
  }

  @Test
  void operatorsCommandSkipsAControllerOfAnotherCluster() {
    ClusterNode foreign = findController(ControllerRole.FOLLOWER);
    Settings settings = foreign.getSettings().with(NodeSettings.CLUSTER_ID, "other");
    foreign.setSettings(settings.with(NodeSettings.CONTROLLERS, foreign.getAddress()));
    restartOnEmptyDisks(List.of(foreign));
    SimulatedProcess operator = simulation.addMachine("other-operator").startProcess();
    awaitResult(
        new AdminClient(
                operator, operator.getNetwork(), List.of(foreign.getAddress()), ofSeconds(10))
            .bootstrap(7, 1));

    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(awaitResult(cluster.getAdmin().getStatus()).servers()).hasSize(4);
    }
  }

  /** Bootstraps all nodes but {@code retained} on empty disks, and appends "new". */
  private void recreateClusterWithout(@Nullable ClusterNode retained) {
    List<ClusterNode> recreated = nodes.stream().filter(node -> !node.equals(retained)).toList();
    restartOnEmptyDisks(recreated);
    int serverCount = recreated.size() - cluster.getControllers().size();
    awaitResult(cluster.getAdmin().bootstrap(1, serverCount));
    client =
        createCaller(listOtherServers(primary).stream().map(ClusterNode::getAddress).toList())
            .client();
    append("new");
    runFor(ofSeconds(5));
  }

  /** Without its cluster file, a disk equals one that the previous release wrote. */
  private void assertRefusesDisk(ClusterNode server, boolean withoutClusterFile) {
    server.endSupervision();
    if (withoutClusterFile) {
      server.getDisk().flipBit("cluster", 100);
    }
    for (int start = 0; start < 2; start++) {
      SimulatedProcess process =
          server.getMachine().startNode(DataServer::start, server.getSettings());
      runFor(ofSeconds(5));
      assertThat(process.getFailure()).hasMessageContaining("only with an empty data directory");
    }
    assertThat(readDisk(server)).containsExactly("a");
    assertServesNewCluster();
  }

  private void assertServesNewCluster() {
    assertThat(append("next").copyCount()).isEqualTo(3);
    assertEntries("new", "next");
  }
}

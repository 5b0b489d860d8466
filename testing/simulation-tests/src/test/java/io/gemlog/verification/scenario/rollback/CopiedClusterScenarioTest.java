package io.gemlog.verification.scenario.rollback;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.controller.Controller;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.server.DataServer;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies of all disks start on other addresses, with settings that name no original node. */
final class CopiedClusterScenarioTest extends ShardScenario {
  private static final String COPIED_CONTROLLERS =
      "copy-of-controller-1:7400,copy-of-controller-2:7400,copy-of-controller-3:7400";

  private final Map<ClusterNode, SimulatedMachine> copies = new LinkedHashMap<>();

  @BeforeEach
  void copyDisks() {
    network.removeObserver(cluster.getMonitor());
    for (ClusterNode node : cluster.getNodes()) {
      copies.put(node, simulation.addMachine("copy-of-" + node));
      copies.get(node).getDisk().restoreSnapshot(node.getDisk().takeSnapshot());
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 3", "2, 3"})
  void copyAndOriginalRunIndependently(int controllerCount, int serverDelaySeconds) {
    append("original");
    ClusterView before = awaitResult(cluster.getAdmin().getView());

    for (ClusterNode controller : cluster.getControllers().subList(0, controllerCount)) {
      startCopy(controller, copies.get(controller));
    }
    for (ClusterNode server : cluster.getServers()) {
      startCopy(server, copies.get(server));
      runFor(ofSeconds(serverDelaySeconds));
    }
    runFor(ofSeconds(10));

    GemlogClient copyClient = createCaller(List.of(getAddress(copies.get(primary)))).client();
    assertEntryNumber(copyClient.append(LOG, encode("copy")), 2);
    assertThat(append("later").copyCount()).isEqualTo(3);
    assertEntries("a", "original", "later");
    assertThat(awaitResult(cluster.getAdmin().getView()).getIndex()).isEqualTo(before.getIndex());
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 30", "2, 30"})
  void clientOfAPartlyStartedCopyStaysAwayFromTheOriginal(
      int controllerCount, int laterChangeCount) {
    for (int index = 0; index < laterChangeCount; index++) {
      awaitResult(
          cluster.getAdmin().getTenants().setQuota(index + "/", new QuotaLimits(1L, null, null)));
    }
    for (ClusterNode controller : cluster.getControllers().subList(0, controllerCount)) {
      startCopy(controller, copies.get(controller));
    }
    startCopy(backup1, copies.get(backup1));
    GemlogClient copyClient = createCaller(List.of(getAddress(copies.get(backup1)))).client();
    var append = copyClient.append(LOG, encode("copy"));
    runFor(ofSeconds(10));
    startCopy(primary, copies.get(primary));
    startCopy(backup2, copies.get(backup2));

    assertEntryNumber(append, 2);
    assertEntries("a");
  }

  @Test
  void erasureOfACopyDoesNotCountTheOriginalsServers() {
    cluster.getControllers().forEach(controller -> startCopy(controller, copies.get(controller)));
    startCopy(backup1, copies.get(backup1));
    runFor(ofSeconds(5));
    SimulatedProcess operator = simulation.addMachine("operator-of-copy").startProcess();
    var admin =
        new AdminClient(
            operator,
            operator.getNetwork(),
            List.of(getAddress(copies.get(backup1))),
            ofSeconds(30));

    var erasure = admin.eraseRemovedData(List.of(primary.getId()), ofSeconds(20));

    assertThatThrownBy(() -> awaitResult(erasure))
        .hasMessageContaining("belongs to another cluster");
  }

  @Test
  void clientFollowsItsBootstrapAddressesAfterAllControllersHaveMoved() {
    cluster.getNodes().forEach(this::powerOff);
    for (ClusterNode controller : cluster.getControllers()) {
      copies.get(controller).getDisk().restoreSnapshot(controller.getDisk().takeSnapshot());
      startCopy(controller, copies.get(controller));
    }
    for (ClusterNode server : cluster.getServers()) {
      server.setSettings(server.getSettings().with(NodeSettings.CONTROLLERS, COPIED_CONTROLLERS));
      restart(server);
    }

    assertThat(append("b").lastEntryNumber()).isEqualTo(2);
  }

  @Test
  void originalWithoutALeaderIgnoresTheCopyOfARunningServer() {
    assertThat(originalTakesViewOfCopy()).isFalse();
  }

  @Test
  void originalWithoutALeaderIgnoresTheCopyOfAStoppedServer() {
    powerOff(cluster.getServer(3));

    assertThat(originalTakesViewOfCopy()).isFalse();
  }

  @Test
  void copyWithTheOriginalsIncarnationGetsNoViewFromTheOriginalServers() {
    SimulatedMachine copy = reconnectCopyWithTheOriginalsIncarnation(COPIED_CONTROLLERS);

    // The original's view would supersede it.
    assertThat(copy.isRunning()).isTrue();
  }

  @Test
  void copyWithTheOriginalsIncarnationStopsWhenItMeetsTheOriginal() {
    SimulatedMachine copy =
        reconnectCopyWithTheOriginalsIncarnation(
            COPIED_CONTROLLERS + "," + cluster.getControllers().getFirst().getAddress());

    assertThat(copy.getProcess().getFailure()).hasMessageContaining("was superseded");
  }

  /** Registers a copy of server 3 during a partition, and returns it once that has healed. */
  private SimulatedMachine reconnectCopyWithTheOriginalsIncarnation(String controllersSetting) {
    ClusterNode server = cluster.getServer(3);
    List<ClusterNode> controllers = cluster.getControllers();
    List<SimulatedMachine> originals =
        cluster.getNodes().stream().map(ClusterNode::getMachine).toList();
    network.partition(
        originals.stream().filter(machine -> !machine.equals(server.getMachine())).toList());
    controllers.forEach(controller -> startCopy(controller, copies.get(controller)));
    startCopy(server, copies.get(server), controllersSetting);
    runFor(ofSeconds(5));
    controllers.forEach(controller -> copies.get(controller).crash());
    copies.get(server).getProcess().pause();
    network.healAllLinks();
    for (ClusterNode restarted : List.of(server, cluster.getServer(1), cluster.getServer(1))) {
      powerOff(restarted);
      runFor(ofSeconds(2));
      recoverCluster();
    }

    copies.get(server).getProcess().resume();
    runFor(ofSeconds(15));

    recoverCluster();
    assertThat(append("b").copyCount()).isEqualTo(3);
    return copies.get(server);
  }

  /** Stops the original controllers, and starts copies of them and of server 3. */
  private boolean originalTakesViewOfCopy() {
    cluster.getControllers().forEach(this::powerOff);
    runFor(ofSeconds(1));
    var updates = messages.select(ViewUpdate.class).to(cluster.getServer(1));
    cluster.getControllers().forEach(controller -> startCopy(controller, copies.get(controller)));
    startCopy(cluster.getServer(3), copies.get(cluster.getServer(3)));
    runFor(ofSeconds(15));
    return !updates.getSent().stream().allMatch(CopiedClusterScenarioTest::isIntroduction);
  }

  private static boolean isIntroduction(ViewUpdate update) {
    return update.delta().afterIndex() == update.delta().index()
        && !update.delta().servers().isEmpty();
  }

  private static void startCopy(ClusterNode original, SimulatedMachine machine) {
    startCopy(original, machine, COPIED_CONTROLLERS);
  }

  private static void startCopy(
      ClusterNode original, SimulatedMachine machine, String controllers) {
    machine.startNode(
        original.isServer() ? DataServer::start : Controller::start,
        original
            .getSettings()
            .with(NodeSettings.ADDRESS, getAddress(machine))
            .with(NodeSettings.CONTROLLERS, controllers));
  }

  private static Address getAddress(SimulatedMachine machine) {
    return new Address(machine.getName(), 7400);
  }
}

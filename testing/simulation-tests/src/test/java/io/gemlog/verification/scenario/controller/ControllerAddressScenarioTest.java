package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.controller.Controller;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.server.DataServer;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Controllers that have moved, refuse a server, or cannot be reached by it. */
final class ControllerAddressScenarioTest extends ShardScenario {
  private final List<ClusterNode> controllers = cluster.getControllers();

  @Test
  void serversRestartAfterEveryControllerHasMoved() {
    List<SimulatedMachine> added = Stream.of(1, 2, 3).map(this::addControllerMachine).toList();
    for (ClusterNode controller : controllers) {
      powerOff(controller);
      startController(added.get(controller.getId() - 1), controller.getId());
      runFor(ofSeconds(10));
    }

    powerOff(primary, backup1, backup2);
    restart(primary, backup1, backup2);

    assertEntryNumber(client.append(LOG, encode("b")), 2);
  }

  @Test
  void serverWithAnEmptyDiskFindsTheLeaderThroughAFollower() {
    List<Address> followers =
        new ArrayList<>(controllers.stream().map(ClusterNode::getAddress).toList());
    followers.remove(findController(ControllerRole.LEADER).getAddress());
    wipe(backup2);
    waitForMembers(primary, backup1);
    backup2.setSettings(backup2.getSettings().with(NodeSettings.CONTROLLERS, followers.getFirst()));

    restart(backup2);

    waitUntil(() -> getMembers().contains(backup2));
  }

  @Test
  void addedControllersFindEachOtherAfterAPowerCut() {
    List<SimulatedMachine> added = List.of(addControllerMachine(4), addControllerMachine(5));
    for (int index = 0; index < added.size(); index++) {
      startController(added.get(index), 4 + index);
      runFor(ofSeconds(10));
    }
    added.forEach(SimulatedMachine::losePower);
    controllers.forEach(this::powerOff);

    restart(controllers.getFirst());
    startController(added.get(0), 4);
    startController(added.get(1), 5);

    assertThat(awaitResult(cluster.getAdmin().getStatus()).controllers()).hasSize(5);
  }

  @Test
  void serverWaitsWhileOnlyARefusingControllerRuns() {
    controllers.forEach(this::powerOff);
    ClusterNode misconfigured = controllers.getFirst();
    wipe(misconfigured);
    misconfigured.setSettings(misconfigured.getSettings().with(NodeSettings.CLUSTER_ID, "other"));
    restart(misconfigured);
    powerOff(backup2);
    restart(backup2);
    runFor(ofSeconds(10));

    restart(controllers.get(1), controllers.get(2));

    waitUntil(
        () -> getConfiguration().members().stream().anyMatch(member -> member.incarnation() == 2));
  }

  @Test
  void serverStopsIfMostControllersRefuseItAndTheOtherIsDown() {
    powerOff(controllers.getFirst());
    wipe(backup2);

    SimulatedProcess process =
        backup2
            .getMachine()
            .startNode(
                DataServer::start, backup2.getSettings().with(NodeSettings.CLUSTER_ID, "other"));
    backup2.endSupervision();
    runFor(ofSeconds(5));

    assertThat(process.getFailure()).hasMessageContaining("clusterId=other does not match");
  }

  @Test
  void serversThatReachOnlyTheFollowersReplaceAFailedPrimary() {
    cutLinks(findController(ControllerRole.LEADER), cluster.getServers());
    runFor(ofSeconds(5));

    powerOff(primary);

    assertEntryNumber(client.append(LOG, encode("b")), 2);
  }

  @Test
  void serverThatReachesOnlyTheFollowersRestarts() {
    cutLinks(findController(ControllerRole.LEADER), List.of(backup2));
    removeBackup2();

    restart(backup2);

    waitUntil(() -> getMembers().contains(backup2));
  }

  @Test
  void pausedControllerCountsAsUnreachable() {
    assertThat(countUnreachableControllers()).isZero();

    findController(ControllerRole.FOLLOWER).getMachine().stallCpu(ofSeconds(60));
    runFor(ofSeconds(5));

    assertThat(countUnreachableControllers()).isEqualTo(1);
  }

  @Test
  void controllersThatAForcedRecoveryLeftOutCountAsUnreachable() {
    powerOff(controllers.get(1), controllers.get(2));

    awaitResult(cluster.getAdmin().forceRecovery());
    runFor(ofSeconds(5));

    assertThat(countUnreachableControllers()).isEqualTo(2);
  }

  private long countUnreachableControllers() {
    DataServer server = (DataServer) requireNonNull(primary.getMachine().findNode());
    return server.getStatistics().getValue(Metric.UNREACHABLE_CONTROLLERS);
  }

  private SimulatedMachine addControllerMachine(int id) {
    return simulation.addMachine("added-" + id);
  }

  /**
   * An added controller knows the original ones, and a replacement also the earlier replacements.
   */
  private void startController(SimulatedMachine machine, int id) {
    Settings settings = controllers.getFirst().getSettings();
    machine.startNode(
        Controller::start,
        settings
            .with(NodeSettings.ID, id)
            .with(NodeSettings.ADDRESS, new Address(machine.getName(), 7400))
            .with(
                NodeSettings.CONTROLLERS,
                id > controllers.size()
                    ? "controller-1:7400,controller-2:7400,controller-3:7400"
                    : "controller-2:7400,controller-3:7400,added-1:7400,added-2:7400"));
  }
}

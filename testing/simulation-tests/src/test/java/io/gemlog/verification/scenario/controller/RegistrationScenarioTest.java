package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.controller.Controller;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.server.DataServer;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Servers that start with a used id, or without reachable controllers. */
final class RegistrationScenarioTest extends ShardScenario {
  @Test
  void newMachineDoesNotTakeTheIdOfARunningServer() {
    var members = getConfiguration().members();

    SimulatedProcess duplicate = startOnNewMachine(primary);
    runFor(ofSeconds(5));

    assertThat(duplicate.getFailure())
        .hasMessageContaining("is in use by the server at " + primary.getAddress());
    assertThat(getConfiguration().members()).isEqualTo(members);
  }

  @Test
  void newMachineDoesNotTakeTheIdBeforeANewLeaderHasHeardFromTheServer() {
    var members = getConfiguration().members();
    ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);
    powerOff(controllers);

    SimulatedProcess duplicate = startOnNewMachine(primary);
    restart(controllers);
    runFor(ofSeconds(10));

    assertThat(duplicate.getFailure()).hasMessageContaining("is in use");
    assertThat(getConfiguration().members()).isEqualTo(members);
  }

  @Test
  void copyOfARunningServersDiskIsRefused() {
    var members = getConfiguration().members();

    SimulatedProcess copy = startCopy(primary, new Address("copy", 1));
    runFor(ofSeconds(5));

    assertThat(copy.getFailure()).hasMessageContaining("id=%d is in use", primary.getId());
    assertThat(getConfiguration().members()).isEqualTo(members);
  }

  @Test
  void copyOfARunningServersDiskAndAddressIsRefused() {
    var members = getConfiguration().members();

    SimulatedProcess copy = startCopy(primary, primary.getAddress());
    runFor(ofSeconds(5));

    assertThat(copy.getFailure()).hasMessageContaining("id=%d is in use", primary.getId());
    assertThat(getConfiguration().members()).isEqualTo(members);
  }

  @Test
  void diskMovesToAnotherAddressRightAfterAPowerLoss() {
    powerOff(primary, backup1, backup2);

    Stream.of(primary, backup1, backup2)
        .forEach(server -> startCopy(server, new Address("copy-of-" + server, 1)));

    Caller moved = createCaller(List.of(new Address("copy-of-" + primary, 1)));
    assertEntryNumber(moved.client().append(LOG, encode("b")), 2);
  }

  @Test
  void newServerDoesNotTakeTheAddressOfARunningServer() {
    SimulatedProcess duplicate =
        simulation
            .addMachine("other")
            .startNode(DataServer::start, primary.getSettings().with(NodeSettings.ID, 9));
    runFor(ofSeconds(5));

    assertThat(duplicate.getFailure())
        .hasMessageContaining("is in use by server-" + primary.getId());
    assertThat(cluster.getMonitor().getView().findServer(9)).isNull();
  }

  @Test
  void diskKeepsItsTrustAfterAnotherMachineHasUsedItsId() {
    powerOff(primary, backup1, backup2);
    wipe(backup1, backup2);
    SimulatedProcess duplicate = startOnNewMachine(primary);
    restart(backup1, backup2);
    assertUnavailable();

    simulation.getMachines().stream()
        .filter(machine -> machine.getProcess().equals(duplicate))
        .forEach(SimulatedMachine::crash);
    restart(primary);
    reopenAsAdvised();

    append("b");
    assertEntries("a", "b");
  }

  @Test
  void newMachineReplacesAStoppedServer() {
    powerOff(backup2);
    runFor(ofSeconds(4));

    startOnNewMachine(backup2);

    waitUntil(() -> getMembers().size() == 3);
    assertThat(append("n").copyCount()).isEqualTo(3);
  }

  @Test
  void serverRestartsWhileOneControllerHasAnotherClusterId() {
    ClusterNode follower = findController(ControllerRole.FOLLOWER);
    wipe(follower);
    follower.endSupervision();
    follower
        .getMachine()
        .startNode(
            Controller::start, follower.getSettings().with(NodeSettings.CLUSTER_ID, "other"));
    removeBackup2();

    backup2.setDowntime(ofSeconds(0));

    waitUntil(() -> getMembers().size() == 3);
    assertThat(append("n").copyCount()).isEqualTo(3);
  }

  @Test
  void serverThatIsDeclaredLostBeforeItLearnsItsIncarnationRegistersAgain() {
    removeBackup2();
    var view = cluster.getMonitor().getView();
    long index = view.getIndex();
    long incarnation = view.getServer(backup2.getId()).incarnation();
    messages
        .select(ViewUpdate.class)
        .to(backup2)
        .where(update -> update.delta().index() > index)
        .drop();
    restart(backup2);
    backup2.markDeclaredLost();
    declareLost(backup2);
    messages.stopDropping();
    resetControllerConnections(backup2);

    recoverCluster();

    assertThat(cluster.getMonitor().getView().getServer(backup2.getId()).incarnation())
        .isEqualTo(incarnation + 2);
  }

  @Test
  void serverWarnsWhileNoLeaderResponds() {
    assertThat(wasLogged("No leader among controllers")).isFalse();

    powerOff(cluster.getControllers().toArray(ClusterNode[]::new));
    runFor(ofSeconds(4));

    assertThat(wasLogged("No leader among controllers")).isTrue();
  }

  private SimulatedProcess startCopy(ClusterNode original, Address address) {
    SimulatedMachine machine = simulation.addMachine("copy-of-" + original);
    machine.getDisk().restoreSnapshot(original.getDisk().takeSnapshot());
    return machine.startNode(
        DataServer::start, original.getSettings().with(NodeSettings.ADDRESS, address));
  }

  private SimulatedProcess startOnNewMachine(ClusterNode original) {
    Address address = new Address("replacement", original.getAddress().port());
    return simulation
        .addMachine(address.host())
        .startNode(DataServer::start, original.getSettings().with(NodeSettings.ADDRESS, address));
  }
}

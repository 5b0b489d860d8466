package io.gemlog.verification.scenario.upgrade;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.replication.control.MigrationGate;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.Node;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.server.DataServer;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Some machines announce the protocol version of an earlier release. */
final class MixedReleasesScenarioTest extends ShardScenario {
  private static final String REFUSAL = "releases cannot be mixed";

  private boolean gateOpened;

  @Test
  void earlierServerStopsWithoutRegistering() {
    long incarnation = cluster.getMonitor().getView().getServer(backup2.getId()).incarnation();
    backup2.getMachine().setMaxProtocolVersion(2);

    assertThat(runAsBackup2(DataServer::start).getFailure()).hasMessageContaining(REFUSAL);

    assertThat(cluster.getMonitor().getView().getServer(backup2.getId()).incarnation())
        .isEqualTo(incarnation);
  }

  @Test
  void earlierControllerStaysOutOfTheGroup() {
    restartFirstControllerAsVersion2();

    assertThat(awaitResult(cluster.getAdmin().getStatus()).controllers().getFirst().role())
        .isEqualTo(ControllerRole.UNREACHABLE);
  }

  @Test
  void clientOfVersion1IsRefused() {
    Caller earlier = createCaller(cluster.getServerAddresses());
    earlier.machine().setMaxProtocolVersion(1);

    assertThatThrownBy(() -> awaitResult(earlier.client().getLastEntryNumber(LOG)))
        .hasMessageContaining("upgrade the client");
  }

  @Test
  void clientOfVersion2IsRelayed() {
    Caller earlier = createCaller(cluster.getServerAddresses());
    earlier.machine().setMaxProtocolVersion(2);
    network.cutLink(earlier.machine(), primary.getMachine());

    assertEntryNumber(earlier.client().append(LOG, encode("b")), 2);
  }

  @Test
  void migrationWaitsForAController() {
    cluster.getControllers().forEach(this::powerOff);
    runAsBackup2(this::startGate);
    assertThat(gateOpened).isFalse();

    restart(cluster.getControllers().getLast());

    waitUntil(() -> gateOpened);
  }

  @Test
  void oneEarlierControllerPreventsTheMigration() {
    restartFirstControllerAsVersion2();

    assertThat(runAsBackup2(this::startGate).getFailure()).hasMessageContaining(REFUSAL);

    assertThat(gateOpened).isFalse();
  }

  /** A controller of 0.2.0 answers with its own version, and one of 0.3.0 with a refusal. */
  @Test
  void refusalByAnEarlierControllerPreventsTheMigration() throws IOException {
    ClusterNode controller = cluster.getControllers().getFirst();
    powerOff(controller);
    controller.endSupervision();
    Address address = backup2.getSettings().get(NodeSettings.CONTROLLERS).getFirst();
    controller.getMachine().startProcess().getNetwork().listen(address, RefusingController::new);

    assertThat(runAsBackup2(this::startGate).getFailure()).hasMessageContaining(REFUSAL);

    assertThat(gateOpened).isFalse();
  }

  private record RefusingController(Connection connection) implements ConnectionHandler {
    @Override
    public void onMessage(Message message) {
      connection.send(
          new Goodbye(
              "server-3 has protocolVersion=4, but its peer has protocolVersion=3: " + REFUSAL));
    }

    @Override
    public void onClose(boolean refused, String reason) {}
  }

  private Node startGate(NodeContext context) {
    MigrationGate.waitForControllers(context, () -> gateOpened = true);
    return Runnable::run;
  }

  private SimulatedProcess runAsBackup2(Node.Factory factory) {
    powerOff(backup2);
    backup2.endSupervision();
    SimulatedProcess process = backup2.getMachine().startNode(factory, backup2.getSettings());
    runFor(ofSeconds(10));
    return process;
  }

  private void restartFirstControllerAsVersion2() {
    ClusterNode controller = cluster.getControllers().getFirst();
    powerOff(controller);
    controller.getMachine().setMaxProtocolVersion(2);
    restart(controller);
    runFor(ofSeconds(10));
  }
}

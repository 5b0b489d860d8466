package io.gemlog.verification.scenario.upgrade;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.replication.control.MigrationGate;
import io.gemlog.runtime.Node;
import io.gemlog.runtime.NodeContext;
import io.gemlog.server.DataServer;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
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

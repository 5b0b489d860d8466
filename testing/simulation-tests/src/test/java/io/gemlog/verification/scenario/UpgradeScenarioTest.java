package io.gemlog.verification.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.server.DataServer;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario.Caller;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The nodes start with protocol version 1. */
final class UpgradeScenarioTest extends ShardScenario {
  @Override
  void prepareMachines() {
    cluster.getNodes().forEach(node -> node.getMachine().setMaxProtocolVersion(1));
  }

  @Test
  void oldServerHoldsBackTheLevelAndSalvage() {
    cluster.getNodes().stream().filter(node -> !node.equals(backup2)).forEach(this::upgradeNode);

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().salvage(0)))
        .hasMessageContaining("needs featureLevel=2");
    assertThat(awaitResult(cluster.getAdmin().getStatus()).outdatedNodes())
        .containsExactly(backup2.toString());
  }

  @Test
  void upgradedClusterRefusesAnOldServerAndRelaysAnOldClient() {
    cluster.getNodes().forEach(this::upgradeNode);
    powerOff(backup2);
    backup2.endSupervision();
    backup2.getMachine().setMaxProtocolVersion(1);
    SimulatedProcess oldServer =
        backup2.getMachine().startNode(DataServer::start, backup2.getSettings());
    runFor(Duration.ofSeconds(5));
    assertThat(oldServer.getFailure())
        .hasMessageContaining("protocolVersion=1 is below the cluster's featureLevel=2");

    Caller oldCaller = createCaller(cluster.getServerAddresses());
    oldCaller.machine().setMaxProtocolVersion(1);
    network.cutLink(oldCaller.machine(), getMembers().getFirst().getMachine());
    assertEntryNumber(oldCaller.client().append(LOG, encode("b")), 2);
  }

  private void upgradeNode(ClusterNode node) {
    node.getMachine().crash();
    node.getMachine().setMaxProtocolVersion(2);
    runFor(Duration.ofSeconds(5));
    recoverCluster();
  }
}

package io.gemlog.verification.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.server.DataServer;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario.Caller;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneOfTwoMembersRecoversAloneBeforeTheLevelRises(int survivorIndex) {
    removeBackup2();
    append("b");
    runFor(Duration.ofSeconds(3));

    loseOtherDisk(survivorIndex);
    recoverCluster();

    assertThat(awaitResult(cluster.getAdmin().getStatus()).featureLevel()).isEqualTo(1);
    assertEntries("a", "b");
  }

  @Test
  void statusNamesTheUpgradeForARecoveryThatNeedsIt() {
    var reports = messages.select(Report.class).drop();
    removeBackup2();
    append("b");
    loseOtherDisk(0);
    reports.stopDropping();
    restart(primary, backup1, backup2);
    runFor(Duration.ofSeconds(5));

    assertThat(getBlockedShards())
        .singleElement()
        .satisfies(blocked -> assertThat(blocked.reason()).contains("upgrade every node"));

    for (ClusterNode node : cluster.getNodes()) {
      node.getMachine().crash();
      node.getMachine().setMaxProtocolVersion(2);
      runFor(Duration.ofSeconds(5));
    }
    recoverCluster();
    assertEntries("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controllerDisksFromBeforeTheUpgradeNeedAForcedRecovery(boolean startsAllServers) {
    List<ClusterNode> controllers = cluster.getControllers();
    List<Snapshot> oldDisks =
        controllers.stream().map(controller -> controller.getDisk().takeSnapshot()).toList();
    cluster.getNodes().forEach(this::upgradeNode);
    powerOff(backup1, backup2);
    waitForMembers(primary);
    append("b");
    cluster.getNodes().forEach(this::powerOff);
    network.removeObserver(cluster.getMonitor());
    for (int index = 0; index < controllers.size(); index++) {
      controllers.get(index).getDisk().restoreSnapshot(oldDisks.get(index));
    }
    cluster.getNodes().stream()
        .filter(node -> startsAllServers || !node.equals(primary))
        .forEach(this::restart);
    runFor(Duration.ofSeconds(10));

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().getStatus()))
        .hasMessageContaining("force-recovery");

    restart(primary);
    awaitResult(cluster.getAdmin().forceRecovery());
    assertEntries("a", "b");
  }

  private void loseOtherDisk(int survivorIndex) {
    List<ClusterNode> members = getMembers();
    powerOff(members.get(survivorIndex));
    wipe(members.get(1 - survivorIndex));
  }

  private void upgradeNode(ClusterNode node) {
    node.getMachine().crash();
    node.getMachine().setMaxProtocolVersion(2);
    runFor(Duration.ofSeconds(5));
    recoverCluster();
  }
}

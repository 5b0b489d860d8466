package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controllers return to a state from before the primary replaced both backups. */
final class MovedShardViewScenarioTest extends DiskExchangeScenario {
  private final List<ClusterNode> spares = listSpareServers();

  MovedShardViewScenarioTest() {
    super(/* serverCount= */ 5);
  }

  @Test
  void formerBackupsWaitForTheServersThatReplacedThem() {
    moveShardAndLosePrimary();

    assertUnavailable();
    assertThat(waitForBlockedShard().reason()).contains(spares.getFirst().toString());
  }

  @Test
  void lateServersSupplyTheLaterEntries() {
    moveShardAndLosePrimary();

    startNodes(spares);

    assertUnavailable();
    reopenAsAdvised();
    client = createCaller(cluster.getServerAddresses()).client();
    assertEntries("a", "b");
  }

  @Test
  void declaringTheLateServersLostLeavesTheDecisionToTheOperator() {
    moveShardAndLosePrimary();

    spares.forEach(this::declareLost);

    assertUnavailable();
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin reopen 0");
  }

  @Test
  void anotherRebootOfTheControllersDoesNotEndTheWait() {
    moveShardAndLosePrimary();

    cluster.getControllers().forEach(this::powerOff);
    startNodes(cluster.getControllers());
    assertUnavailable();
    startNodes(spares);

    assertUnavailable();
  }

  @Test
  void forcedRecoveryDoesNotForgetTheLostView() {
    moveShardAndLosePrimary();
    cluster.getControllers().subList(1, 3).forEach(this::wipe);
    startNodes(cluster.getControllers());

    awaitResult(cluster.getAdmin().forceRecovery());

    assertUnavailable();
  }

  @Test
  void returningVolumeEndsTheWaitForServersThatStayDown() {
    runFor(ofSeconds(2));
    cluster.getNodes().forEach(this::powerOff);
    List<Snapshot> volume = List.of(primary.getDisk().takeSnapshot());
    wipe(primary);
    startNodes(cluster.getControllers());
    startNodes(List.of(primary, backup1, backup2));
    assertUnavailable();

    restartOnDisks(List.of(primary), volume);

    assertEntries("a");
  }

  private void moveShardAndLosePrimary() {
    List<ClusterNode> controllers = cluster.getControllers();
    List<Snapshot> oldDisks =
        controllers.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    powerOff(backup1, backup2);
    append("b");
    runFor(ofSeconds(5));
    spares.forEach(this::powerOff);
    wipe(primary);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);

    startNodes(List.of(primary, backup1, backup2));
  }
}

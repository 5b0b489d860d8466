package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;

import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The controllers return to a state from before the primary replaced both backups. */
final class MovedShardViewScenarioTest extends DiskExchangeScenario {
  MovedShardViewScenarioTest() {
    super(/* serverCount= */ 5);
  }

  @Test
  @ExpectedToFail(
      value = "one lost view of three does not make the shard await other servers",
      withExceptions = AssertionError.class)
  void formerBackupsWaitForTheServersThatReplacedThem() {
    List<ClusterNode> controllers = cluster.getControllers();
    List<ClusterNode> spares = listSpareServers();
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

    assertUnavailable();
  }
}

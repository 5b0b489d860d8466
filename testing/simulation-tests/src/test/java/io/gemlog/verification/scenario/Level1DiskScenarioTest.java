package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.control.ViewStore;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A shard moves at feature level 1 without one controller. The other controllers are then lost, and
 * the remaining nodes are upgraded during the outage, so no server has a stored view.
 */
final class Level1DiskScenarioTest extends ShardScenario {
  private final List<ClusterNode> holders = listSpareServers();

  Level1DiskScenarioTest() {
    super(/* serverCount= */ 6, SERVER_SETTINGS.with(ReplicationSettings.HANDOFF_DELAY, "1s"));
    ClusterNode staleController = cluster.getControllers().getLast();
    powerOff(staleController);
    getMembers().forEach(member -> awaitResult(cluster.getAdmin().drain(member.getId())));
    waitUntil(() -> holders.containsAll(getMembers()));
    append("b");
    runFor(ofSeconds(5));
    Snapshot withoutView = staleController.getDisk().takeSnapshot();
    for (ClusterNode node : cluster.getNodes()) {
      powerOff(node);
      node.getMachine().setMaxProtocolVersion(2);
      Snapshot disk = node.getDisk().takeSnapshot();
      node.getDisk().restoreSnapshot(disk.withFileFrom(withoutView, ViewStore.FILE_NAME));
    }
    cluster.getServers().forEach(this::restart);
    restart(staleController);
    awaitResult(cluster.getAdmin().forceRecovery());
    runFor(ofSeconds(10));
  }

  @Override
  void prepareMachines() {
    cluster.getNodes().forEach(node -> node.getMachine().setMaxProtocolVersion(1));
  }

  @Test
  void forcedRecoveryBlocksTheMovedShardAndDeletesNothing() {
    assertThat(waitForBlockedShard().reason()).contains("none of its servers has a replica");
    assertThat(holders).allSatisfy(holder -> assertThat(readDisk(holder)).contains("a", "b"));
  }

  @Test
  @ExpectedToFail(
      value = "no disk names the configuration whose members have the entries",
      withExceptions = AssertionError.class)
  void forcedRecoveryReopensTheMovedShard() {
    assertThat(getBlockedShards()).isEmpty();
    assertEntries("a", "b");
  }
}

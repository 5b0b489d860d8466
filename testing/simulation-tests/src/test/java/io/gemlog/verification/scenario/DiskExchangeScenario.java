package io.gemlog.verification.scenario;

import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.List;

/** Steps that replace the disks of stopped nodes. */
public abstract class DiskExchangeScenario extends ShardScenario {
  public DiskExchangeScenario() {}

  public DiskExchangeScenario(int serverCount) {
    super(serverCount, SERVER_SETTINGS);
  }

  public DiskExchangeScenario(int serverCount, Settings serverSettings) {
    super(serverCount, serverSettings);
  }

  /** Stops {@code nodes} cleanly, and returns a copy of each disk. */
  public final List<Snapshot> stopAndCopyDisks(List<ClusterNode> nodes) {
    for (ClusterNode node : nodes) {
      node.setDowntime(Duration.ofDays(1));
      node.getMachine().stopNode();
    }
    waitUntil(() -> nodes.stream().noneMatch(node -> node.getMachine().isRunning()));
    runFor(Duration.ofSeconds(1));
    return nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
  }

  /** Restarts {@code nodes} with empty disks, and returns those that they had. */
  public final List<Snapshot> restartOnEmptyDisks(List<ClusterNode> nodes) {
    List<Snapshot> removed = stopAndCopyDisks(nodes);
    nodes.forEach(node -> node.getDisk().wipe());
    startNodes(nodes);
    return removed;
  }

  /** Reboots {@code nodes} with {@code disks}, and returns those that they had. */
  public final List<Snapshot> restartOnDisks(List<ClusterNode> nodes, List<Snapshot> disks) {
    List<Snapshot> removed = stopAndCopyDisks(nodes);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getMachine().losePower();
      nodes.get(index).getDisk().restoreSnapshot(disks.get(index));
    }
    startNodes(nodes);
    return removed;
  }

  public final void startNodes(List<ClusterNode> nodes) {
    restart(nodes.toArray(ClusterNode[]::new));
    runFor(Duration.ofSeconds(10));
  }
}

package io.gemlog.verification;

import static io.gemlog.verification.history.Invariant.MEMORY_BUDGET;

import io.gemlog.runtime.MemoryAccount;
import io.gemlog.server.DataServer;
import io.gemlog.server.PartitionedServer;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.List;

/** Samples the memory that each server has charged, for as long as a simulation runs. */
public final class MemoryAudit {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  /** Covers the small messages and records that a server never refuses. */
  private static final long UNREFUSED_BYTES = 256 << 10;

  /** A commit is never refused, and copies the records that a checkpoint still references. */
  private static final int COMMIT_FACTOR = 2;

  private MemoryAudit() {}

  /** An account may exceed a limit that is too low for a request of {@code maxRequestBytes}. */
  public static void scheduleChecks(
      Simulation simulation, List<ClusterNode> servers, long maxRequestBytes) {
    for (ClusterNode node : servers) {
      for (DataServer server : listPartitions(node)) {
        for (MemoryAccount account : server.getMemoryAccounts()) {
          MEMORY_BUDGET.check(
              account.getUsedBytes()
                  <= COMMIT_FACTOR
                          * Math.max(
                              account.getLimitBytes(),
                              account.getLimitBytes() / 4 + maxRequestBytes)
                      + UNREFUSED_BYTES,
              "%s has %s",
              node,
              account);
        }
      }
    }
    simulation.schedule(INTERVAL, () -> scheduleChecks(simulation, servers, maxRequestBytes));
  }

  private static List<DataServer> listPartitions(ClusterNode node) {
    return switch (node.getMachine().findNode()) {
      case DataServer server -> List.of(server);
      case PartitionedServer server ->
          server.partitions().stream().map(PartitionedServer.Partition::server).toList();
      case null, default -> List.of();
    };
  }
}

package io.gemlog.bench.failure;

import io.gemlog.cluster.LocalNode;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.protocol.cluster.Partitions;
import java.io.IOException;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Doubles the servers until there are {@code cluster.maxServers}. While the shards of a step split
 * and move, one of the earlier servers crashes or pauses, in turn.
 */
final class Growth {
  /** A status visits every shard. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Placement pauses between its rounds, so one settled status does not end a step. */
  private static final int SETTLED_POLL_COUNT = 3;

  /** The controllers split one shard of each primary in this time. */
  private static final Duration SPLIT_ROUND_INTERVAL = Duration.ofMillis(250);

  private Growth() {}

  /** The later phase follows the last step, and has no fault. */
  static void growCluster(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    long startNanos = System.nanoTime();
    int maxServerCount = run.workload.cluster().maxServers();
    ClusterStatus status = waitUntilBalanced(run);
    for (int step = 0; run.getServers().size() < maxServerCount; step++) {
      List<LocalNode> earlierServers = run.getServers();
      run.cluster.addServers(
          Math.min(earlierServers.size(), maxServerCount - earlierServers.size()));
      run.cluster.startNodes(run.getServers());
      injectFault(run, earlierServers.get(step % earlierServers.size()), step % 2 == 0);
      status = waitUntilBalanced(run);
    }
    run.putFigure(Figure.GROWTH_TIME, (System.nanoTime() - startNanos) / 1e9);
    run.putFigure(Figure.SHARDS, status.shardCount());
    run.putFigure(Figure.REPLICA_IMBALANCE, computeImbalance(status, ServerStatus::memberCount));
    run.beginNextPhase();
    Thread.sleep(run.workload.warmup());
  }

  /** Splits each shard once, at the pace of the controllers, and moves nothing. */
  static void splitEachShard(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    int shardCount = run.admin.getView().join().getShardCount();
    for (int shard = 0; shard < shardCount; shard++) {
      run.admin.split(shard, /* refusesOldClients= */ true).join();
      Thread.sleep(SPLIT_ROUND_INTERVAL.dividedBy(run.getServers().size()));
    }
    run.putFigure(Figure.SHARDS, run.admin.getView().join().getShardCount());
  }

  private static void injectFault(FailureRun run, LocalNode server, boolean crashes)
      throws IOException, InterruptedException {
    run.expectRemoval(server);
    if (crashes) {
      server.kill();
      Thread.sleep(run.workload.duration());
      run.cluster.startNode(server.getId());
    } else {
      server.pause();
      Thread.sleep(run.workload.duration());
      server.resume();
    }
  }

  private static ClusterStatus waitUntilBalanced(FailureRun run)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + FailureRun.RECOVERY_TIMEOUT.toNanos();
    int serverCount = run.getServers().size();
    for (int settledCount = 0; System.nanoTime() - deadlineNanos < 0; Thread.sleep(POLL_INTERVAL)) {
      ClusterStatus status = findStatus(run);
      boolean settled =
          status != null
              && status.isSettled()
              && sumByServer(status, ServerStatus::primaryCount).getCount() == serverCount
              && sumByServer(status, ServerStatus::primaryCount).getMin() > 0;
      settledCount = settled ? settledCount + 1 : 0;
      if (status != null && settledCount == SETTLED_POLL_COUNT) {
        return status;
      }
    }
    throw new IOException(
        "the shards did not spread over serverCount=%d within %s"
            .formatted(serverCount, FailureRun.RECOVERY_TIMEOUT));
  }

  /** Returns null if the controllers do not answer in time, as during an election. */
  private static @Nullable ClusterStatus findStatus(FailureRun run) {
    try {
      return run.admin.getStatus().join();
    } catch (CompletionException _) {
      return null;
    }
  }

  private static double computeImbalance(ClusterStatus status, ToIntFunction<ServerStatus> count) {
    IntSummaryStatistics sums = sumByServer(status, count);
    return sums.getMax() / sums.getAverage();
  }

  private static IntSummaryStatistics sumByServer(
      ClusterStatus status, ToIntFunction<ServerStatus> count) {
    return status.servers().stream()
        .collect(
            Collectors.groupingBy(
                partition -> Partitions.getServerId(partition.info().id()),
                Collectors.summingInt(count)))
        .values()
        .stream()
        .mapToInt(Integer::intValue)
        .summaryStatistics();
  }
}

package io.gemlog.cluster;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Waits for a starting or recovering {@link LocalCluster}. One instance serves one wait. */
final class ClusterHealth {
  /** Short, so that the exit of a node is noticed soon. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);

  /** How long a shard may be reported as blocked although every server is live. */
  private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(5);

  /** A status visits every shard. Without a pause, the attempts would occupy the leader. */
  private static final long PAUSE_NANOS_PER_SHARD = 30_000;

  private static final int MAX_CONCURRENT_PROBES = 2048;

  private final LocalCluster cluster;
  private final Set<String> answeredNames = new HashSet<>();
  private final List<LocalNode> runningNodes;
  private final Consumer<String> waitListener;
  private String lastWaitReason = "";
  private long lastUnblockedNanos = System.nanoTime();

  private ClusterHealth(LocalCluster cluster, Consumer<String> waitListener) {
    this.waitListener = waitListener;
    this.cluster = cluster;
    this.runningNodes = cluster.getNodes().stream().filter(LocalNode::isRunning).toList();
  }

  static void bootstrap(LocalCluster cluster, Duration timeout) throws IOException {
    ClusterLayout layout = cluster.getLayout();
    try (AdminClient admin = cluster.connectAdmin(ATTEMPT_TIMEOUT)) {
      new ClusterHealth(cluster, _ -> {})
          .retryAttempt(
              timeout,
              () -> {
                admin.bootstrap(layout.shardCount(), layout.serverCount()).join();
                return true;
              });
    }
  }

  /**
   * The controllers' status lags behind a crash, so it counts only after every shard has answered a
   * linearizable read, which every member of the shard must confirm.
   */
  static void waitUntilHealthy(
      LocalCluster cluster,
      Duration timeout,
      Predicate<ClusterStatus> goal,
      Consumer<String> waitListener)
      throws IOException {
    ClusterHealth health = new ClusterHealth(cluster, waitListener);

    try (AdminClient admin = cluster.connectAdmin(ATTEMPT_TIMEOUT);
        GemlogClient client = cluster.createClientBuilder().timeout(ATTEMPT_TIMEOUT).build()) {
      health.retryAttempt(
          timeout,
          () -> {
            if (!goal.test(health.getStatus(admin))) {
              return false;
            }
            health.probeShards(
                client, admin.getView().join().getShardMap().createProbeNames("health-check/"));
            return goal.test(health.getStatus(admin));
          });
    }
  }

  /** A repeated attempt continues where the last one failed. */
  private void probeShards(GemlogClient client, List<String> names) {
    List<String> remaining = names.stream().filter(name -> !answeredNames.contains(name)).toList();
    for (int start = 0; start < remaining.size(); start += MAX_CONCURRENT_PROBES) {
      List<String> batch =
          remaining.subList(start, Math.min(remaining.size(), start + MAX_CONCURRENT_PROBES));
      batch.stream().map(client::getLastEntryNumber).toList().forEach(CompletableFuture::join);
      answeredNames.addAll(batch);
    }
  }

  private void retryAttempt(Duration timeout, Polling.Condition attempt) throws IOException {
    if (!Polling.waitUntil(timeout, () -> runAttempt(attempt))) {
      throw new IOException(
          "the cluster in %s is not healthy after %d s: %s"
              .formatted(cluster.getDirectory(), timeout.toSeconds(), lastWaitReason));
    }
  }

  private boolean runAttempt(Polling.Condition attempt) throws IOException {
    for (LocalNode node : runningNodes) {
      if (!node.isRunning()) {
        throw new IOException(node + " has exited: " + node.readLogTail(0));
      }
    }
    try {
      if (attempt.isSatisfied()) {
        return true;
      }
    } catch (CompletionException e) {
      lastWaitReason = String.valueOf((e.getCause() == null ? e : e.getCause()).getMessage());
    }
    waitListener.accept(lastWaitReason);
    LockSupport.parkNanos(cluster.getLayout().shardCount() * PAUSE_NANOS_PER_SHARD);
    return false;
  }

  private ClusterStatus getStatus(AdminClient admin) throws IOException {
    ClusterStatus status = admin.getStatus().join();
    if (status.blockedShards().isEmpty()
        || !status.servers().stream().allMatch(ServerStatus::live)) {
      lastUnblockedNanos = System.nanoTime();
    } else if (System.nanoTime() - lastUnblockedNanos > BLOCKED_TIMEOUT.toNanos()) {
      BlockedShard first = status.blockedShards().getFirst();
      throw new IOException(
          "%d shards need an operator (see: gemlog admin status); shard=%d: %s"
              .formatted(status.blockedShards().size(), first.shard(), first.reason()));
    }
    lastWaitReason =
        "%d of %d shards serve, %d lack a replica and %d are moving"
            .formatted(
                status.servingShardCount(),
                Math.max(status.shardCount(), cluster.getLayout().shardCount()),
                status.degradedShards().size(),
                status.movingShardCount());
    return status;
  }
}

package io.gemlog.bench.failure;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Polls the cluster view on a thread of its own, and notices members that leave a shard of which
 * they are still a target. Thread-safe.
 */
public final class MembershipMonitor implements AutoCloseable {
  /** A removal that is undone between two polls shows only in the count of reconfigurations. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A larger cluster is polled less often, since each poll copies its whole view. */
  private static final int SERVERS_PER_INTERVAL = 10;

  private final AdminClient admin;
  private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor();
  private final Set<Integer> faultyServerIds = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> removalNanosByServerId = new ConcurrentHashMap<>();
  private final AtomicLong falseRemovalCount = new AtomicLong();
  private final AtomicLong reconfigurationCount = new AtomicLong();
  private volatile ClusterView view;

  /** Only the poller uses it. */
  private long pollCount;

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends only with the executor.
  public MembershipMonitor(AdminClient admin) {
    this.admin = admin;
    view = admin.getView().join();
    poller.scheduleWithFixedDelay(
        this::pollView, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Declares that a removal of {@code serverId} is justified from now on. */
  void expectRemoval(int serverId) {
    faultyServerIds.add(serverId);
  }

  ClusterView getView() {
    return view;
  }

  Set<Integer> getFaultyServerIds() {
    return Set.copyOf(faultyServerIds);
  }

  /** Returns how often a shard has lost a member whose removal was not expected. */
  public long getFalseRemovalCount() {
    return falseRemovalCount.get();
  }

  /** Returns the number of new versions of all shards since the last call. */
  long takeReconfigurationCount() {
    return reconfigurationCount.getAndSet(0);
  }

  /** Returns when a faulty server was first seen as a member of no shard. */
  OptionalLong findRemovalNanos() {
    return removalNanosByServerId.values().stream().mapToLong(Long::longValue).min();
  }

  private void pollView() {
    if (++pollCount % Math.max(1, view.getServerCount() / SERVERS_PER_INTERVAL) != 0) {
      return;
    }
    ClusterView next;
    try {
      next = admin.getView().join();
    } catch (CompletionException noNodeAnswered) {
      return;
    }
    if (next.getIndex() <= view.getIndex()) {
      return;
    }
    List<ShardConfiguration> shards =
        IntStream.range(0, next.getShardCount()).mapToObj(next::getShard).toList();
    // The children of splits have no earlier version.
    shards.stream()
        .limit(view.getShardCount())
        .forEach(shard -> countChanges(view.getShard(shard.shard()), shard));
    for (int serverId : faultyServerIds) {
      if (shards.stream().allMatch(shard -> shard.findMember(serverId) == null)) {
        removalNanosByServerId.putIfAbsent(serverId, System.nanoTime());
      }
    }
    view = next;
  }

  private void countChanges(ShardConfiguration previous, ShardConfiguration next) {
    reconfigurationCount.addAndGet(next.version() - previous.version());
    for (Member member : previous.members()) {
      if (!next.members().contains(member)
          && next.targets().contains(member.serverId())
          && !faultyServerIds.contains(Partitions.getServerId(member.serverId()))) {
        falseRemovalCount.incrementAndGet();
      }
    }
  }

  @Override
  public void close() {
    poller.close();
  }
}

package io.gemlog.controller.placement;

import io.gemlog.controller.state.Command.Split;
import io.gemlog.controller.state.SplitRules;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ControlMessage.ShardLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Decides which shards to split. All are halved together as the cluster grows, so that their ranges
 * stay equal and placement can balance them by count. What it remembers is advisory, and ends with
 * the term. The leader's event loop calls it. See journal/online-splits.md.
 */
public final class SplitPlanner {
  /** A shard is an outlier at this multiple of the mean load or size, and above a minimum. */
  private static final int OUTLIER_FACTOR = 8;

  private static final long MIN_HOT_RECORDS_PER_SECOND = 2_000;
  private static final long MIN_LARGE_BYTES = 16 * ShardLoad.MIN_REPORTED_BYTES;

  /** A shorter burst, such as the backlog of a failover, splits nothing. */
  static final long MIN_OUTLIER_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** One log cannot be split, so an outlier ends with an eighth of the usual range. */
  private static final int MAX_EXTRA_DEPTH = 3;

  private record Outlier(int rangeVersion, long sinceNanos, String reason) {}

  private final double shardsPerServer;
  private final Map<Integer, List<ShardLoad>> loadsByServer = new HashMap<>();
  private Map<Integer, Outlier> outliersByShard = Map.of();

  /** Creates a planner that keeps the shard count within a factor of 1.42 of that density. */
  public SplitPlanner(double shardsPerServer) {
    this.shardsPerServer = shardsPerServer;
  }

  /** Replaces the loads that a server last reported. */
  public void recordLoads(int serverId, List<ShardLoad> loads) {
    loadsByServer.put(serverId, loads);
  }

  /** Returns the reason of each shard that is due for a split, with these available servers. */
  public SortedMap<Integer, String> findDueShards(
      ShardMap map, int serverCount, Set<Integer> runningServerIds, long nowNanos) {
    int targetDepth = 0;
    while ((map.getInitialCount() << targetDepth) * Math.sqrt(2) < shardsPerServer * serverCount) {
      targetDepth++;
    }
    loadsByServer.keySet().retainAll(runningServerIds);
    updateOutliers(map, nowNanos);
    SortedMap<Integer, String> reasons = new TreeMap<>();
    String growth = "the cluster has grown to serverCount=" + serverCount;
    for (int shard = 0; targetDepth > 0 && shard < map.getShardCount(); shard++) {
      if (map.getDepth(shard) < targetDepth) {
        reasons.put(shard, growth);
      }
    }
    for (Map.Entry<Integer, Outlier> entry : outliersByShard.entrySet()) {
      if (nowNanos - entry.getValue().sinceNanos() >= MIN_OUTLIER_NANOS
          && map.getDepth(entry.getKey()) < targetDepth + MAX_EXTRA_DEPTH) {
        reasons.put(entry.getKey(), entry.getValue().reason());
      }
    }
    reasons.keySet().removeIf(shard -> !map.isSplittable(shard));
    return reasons;
  }

  private void updateOutliers(ShardMap map, long nowNanos) {
    Map<Integer, String> reasons = new HashMap<>();
    addOutliers(map, ShardLoad::sizeBytes, MIN_LARGE_BYTES, "sizeBytes", reasons);
    addOutliers(
        map, ShardLoad::recordsPerSecond, MIN_HOT_RECORDS_PER_SECOND, "recordsPerSecond", reasons);
    Map<Integer, Outlier> next = new HashMap<>();
    reasons.forEach(
        (shard, reason) -> {
          Outlier previous = outliersByShard.get(shard);
          int version = map.getRangeVersion(shard);
          boolean continued = previous != null && previous.rangeVersion() == version;
          long sinceNanos = previous != null && continued ? previous.sinceNanos() : nowNanos;
          next.put(shard, new Outlier(version, sinceNanos, reason));
        });
    outliersByShard = next;
  }

  private void addOutliers(
      ShardMap map,
      ToLongFunction<ShardLoad> metric,
      long minValue,
      String metricName,
      Map<Integer, String> reasons) {
    long mean =
        loadsByServer.values().stream().flatMap(List::stream).mapToLong(metric).sum()
            / map.getShardCount();
    for (List<ShardLoad> loads : loadsByServer.values()) {
      for (ShardLoad load : loads) {
        long value = metric.applyAsLong(load);
        if (value >= Math.max(minValue, OUTLIER_FACTOR * mean)
            && load.shard() < map.getShardCount()) {
          reasons.put(
              load.shard(), "it has %s=%d, and the mean is %d".formatted(metricName, value, mean));
        }
      }
    }
  }

  /**
   * Selects one round of the {@code dueShards}: of the widest, one for each primary, whose clients
   * then repeat their requests. It selects none while replicas are being balanced, which takes the
   * fewest moves before a split. Any thread may call this.
   *
   * @param healthyMembers the running servers that are neither slow nor draining
   */
  public static List<Split> selectSplits(
      ClusterView view, SortedMap<Integer, String> dueShards, Set<Member> healthyMembers) {
    List<ShardConfiguration> candidates = new ArrayList<>();
    for (int id = 0; id < view.getShardCount(); id++) {
      ShardConfiguration shard = view.getShard(id);
      if (!healthyMembers.containsAll(shard.members())) {
        continue;
      }
      if (!shard.lacksCopies() && !shard.getLearners().isEmpty()) {
        return List.of();
      }
      if (dueShards.containsKey(id) && SplitRules.isSplittable(shard)) {
        candidates.add(shard);
      }
    }
    ShardMap map = view.getShardMap();
    int minDepth =
        candidates.stream().mapToInt(shard -> map.getDepth(shard.shard())).min().orElse(0);
    Set<Member> primaries = new HashSet<>();
    List<Split> splits = new ArrayList<>();
    for (ShardConfiguration shard : candidates) {
      if (map.getDepth(shard.shard()) == minDepth && primaries.add(shard.getPrimary())) {
        splits.add(
            new Split(shard.shard(), shard.version(), dueShards.getOrDefault(shard.shard(), "")));
      }
    }
    return splits;
  }
}

package io.gemlog.controller.placement;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ControlMessage.ShardLoad;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Chooses preferred primaries, by their number and by the smoothed write rates of their shards. */
final class PrimaryBalancer {
  private static final double SMOOTHING_FACTOR = 0.05;
  private static final int MAX_MOVES_PER_ROUND = 64;

  /** Below this mean rate of records per second and server, load is not worth a handoff. */
  private static final double MIN_SIGNIFICANT_LOAD = 500;

  /** The share of the mean weight that a move must gain, without and with significant load. */
  private static final double COUNT_HYSTERESIS = 0.05;

  private static final double LOAD_HYSTERESIS = 0.25;

  /**
   * Above this mean rate, the hysteresis falls in proportion, down to that of counts: the busiest
   * server then limits the cluster. See journal/suspensions-near-saturation.md.
   */
  private static final double HIGH_LOAD = 4_000;

  /** The rest of a shard's weight is constant, and stands for its reads and subscriptions. */
  private static final double LOAD_SHARE = 0.75;

  private long[] reportedLoads = new long[0];
  private double[] smoothedLoads = new double[0];

  /**
   * Advances the smoothing by one round. A shard that two servers report, as after a change of
   * primary, gets the higher rate.
   */
  void smoothLoads(ShardMap map, List<List<ShardLoad>> loadsByServer) {
    if (smoothedLoads.length < map.getShardCount()) {
      divideLoads(map);
    }
    Arrays.fill(reportedLoads, 0);
    for (List<ShardLoad> loads : loadsByServer) {
      for (ShardLoad load : loads) {
        if (load.shard() < reportedLoads.length) {
          reportedLoads[load.shard()] =
              Math.max(reportedLoads[load.shard()], load.recordsPerSecond());
        }
      }
    }
    for (int shard = 0; shard < smoothedLoads.length; shard++) {
      smoothedLoads[shard] += SMOOTHING_FACTOR * (reportedLoads[shard] - smoothedLoads[shard]);
    }
  }

  /** Gives each new shard half of the load of its parent. */
  private void divideLoads(ShardMap map) {
    int firstChild = Math.max(smoothedLoads.length, map.getInitialCount());
    reportedLoads = new long[map.getShardCount()];
    smoothedLoads = Arrays.copyOf(smoothedLoads, map.getShardCount());
    for (int child = firstChild; child < smoothedLoads.length; child++) {
      smoothedLoads[map.getParent(child)] /= 2;
      smoothedLoads[child] = smoothedLoads[map.getParent(child)];
    }
  }

  /** Reorders the targets of some of {@code shards}. */
  void balancePrimaries(Layout layout, List<ShardConfiguration> shards) {
    double[] weights = new double[smoothedLoads.length];
    int serverCount = Math.max(1, layout.getAvailableServers().size());
    double totalLoad = Arrays.stream(smoothedLoads).sum();
    boolean loaded = totalLoad >= MIN_SIGNIFICANT_LOAD * serverCount;
    Map<Integer, Double> serverWeights = new HashMap<>();
    for (int shard = 0; shard < weights.length; shard++) {
      weights[shard] =
          loaded ? 1 + LOAD_SHARE * (smoothedLoads[shard] * weights.length / totalLoad - 1) : 1;
      serverWeights.merge(layout.getTargets(shard).getFirst().id, weights[shard], Double::sum);
    }
    double hysteresis =
        loaded
            ? Math.clamp(
                LOAD_HYSTERESIS * HIGH_LOAD * serverCount / totalLoad,
                COUNT_HYSTERESIS,
                LOAD_HYSTERESIS)
            : COUNT_HYSTERESIS;
    double minGain = hysteresis * weights.length / serverCount;
    ToDoubleFunction<Server> weightOf = server -> serverWeights.getOrDefault(server.id, 0.0);
    int moveCount = 0;
    for (ShardConfiguration configuration : shards) {
      int shard = configuration.shard();
      List<Server> targets = layout.getTargets(shard);
      Server primary = targets.getFirst();
      Server lightest = primary;
      for (Server target : targets) {
        if (target.acceptsPrimaries()
            && (!lightest.acceptsPrimaries()
                || weightOf.applyAsDouble(target) < weightOf.applyAsDouble(lightest))) {
          lightest = target;
        }
      }
      double gain =
          weightOf.applyAsDouble(primary) - weightOf.applyAsDouble(lightest) - weights[shard];
      boolean moves =
          primary.acceptsPrimaries()
              ? gain > minGain
              : primary.availability == Availability.EVICTED
                  || primary.availability == Availability.BACKUP_ONLY;
      if (moves
          && lightest.acceptsPrimaries()
          && !layout.isChanged(shard)
          && moveCount++ < MAX_MOVES_PER_ROUND) {
        serverWeights.merge(primary.id, -weights[shard], Double::sum);
        serverWeights.merge(lightest.id, weights[shard], Double::sum);
        layout.promoteTarget(shard, targets.indexOf(lightest));
      }
    }
  }
}

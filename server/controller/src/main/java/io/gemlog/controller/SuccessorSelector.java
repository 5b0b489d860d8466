package io.gemlog.controller;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.ShardLoad;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the primaries of each busy server among their backups in advance, so that its suspension
 * leaves the others with equal loads. Local to one term of a leader. See
 * journal/balanced-successors.md.
 */
final class SuccessorSelector {
  /** Below this rate of records per second, any server can take the load of another. */
  private static final long MIN_BUSY_RATE = 2_000;

  private final ClusterView view;
  private final Map<Integer, Long> ratesByServerId = new HashMap<>();
  private final Map<Integer, Member> successorsByShard = new HashMap<>();

  SuccessorSelector(ClusterView view) {
    this.view = view;
  }

  /** Assigns each shard, the busiest first, to the backup that has the lowest rate so far. */
  void recordLoads(int serverId, List<ShardLoad> loads) {
    long rate = loads.stream().mapToLong(ShardLoad::recordsPerSecond).sum();
    ratesByServerId.put(serverId, rate);
    if (rate < MIN_BUSY_RATE) {
      return;
    }
    Map<Member, Long> addedRates = new HashMap<>();
    Comparator<Member> byRate =
        Comparator.comparingLong(
            backup ->
                ratesByServerId.getOrDefault(backup.serverId(), 0L)
                    + addedRates.getOrDefault(backup, 0L));
    loads.stream()
        .filter(load -> load.shard() < view.getShardCount())
        .sorted(Comparator.comparingLong(ShardLoad::recordsPerSecond).reversed())
        .forEachOrdered(
            load ->
                view.getShard(load.shard()).getBackups().stream()
                    .min(byRate)
                    .ifPresent(
                        successor -> {
                          successorsByShard.put(load.shard(), successor);
                          addedRates.merge(successor, load.recordsPerSecond(), Long::sum);
                        }));
  }

  /** Returns the backup that should follow the primary of {@code current}. */
  Member selectSuccessor(ShardConfiguration current) {
    Member planned = successorsByShard.get(current.shard());
    return planned != null && current.getBackups().contains(planned)
        ? planned
        : current.selectSuccessor();
  }
}

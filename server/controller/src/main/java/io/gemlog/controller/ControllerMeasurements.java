package io.gemlog.controller;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of a controller at one instant, copied off its event loop.
 *
 * @param hasLeader whether it leads, or has recently heard from a leader
 * @param serverConnectionCount one for each connected partition
 * @param runningMembers null unless it leads, and has had the time to hear from every server
 */
public record ControllerMeasurements(
    boolean leads,
    boolean hasLeader,
    int serverConnectionCount,
    ClusterView view,
    @Nullable Set<Member> runningMembers) {
  /**
   * Returns the shards without a running member, or 0 if that is unknown. It visits every shard.
   */
  public long countUnavailableShards() {
    return runningMembers == null
        ? 0
        : new ShardCounts(view, runningMembers)
            .degraded.stream().filter(shard -> shard.runningMemberCount() == 0).count();
  }
}

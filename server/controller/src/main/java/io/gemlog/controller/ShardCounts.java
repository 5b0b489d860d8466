package io.gemlog.controller;

import io.gemlog.protocol.cluster.ClusterStatus.DegradedShard;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The part of a status that visits every shard. A worker computes it from a copy of the view. */
final class ShardCounts {
  final ClusterView view;
  final Set<Member> runningMembers;

  // By server id.
  final Map<Integer, Integer> primaryCounts = new HashMap<>();
  final Map<Integer, Integer> memberCounts = new HashMap<>();
  final Map<Integer, Integer> witnessCounts = new HashMap<>();
  final Map<Integer, Integer> learnerCounts = new HashMap<>();

  /** Fewest running members first. */
  final List<DegradedShard> degraded = new ArrayList<>();

  int servingCount;
  int movingCount;

  ShardCounts(ClusterView view, Set<Member> runningMembers) {
    this.view = view;
    this.runningMembers = runningMembers;
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      addShard(view.getShard(shard));
    }
    degraded.sort(Comparator.comparingInt(DegradedShard::runningMemberCount));
  }

  private void addShard(ShardConfiguration shard) {
    List<Integer> learners = shard.getLearners();
    primaryCounts.merge(shard.getPrimary().serverId(), 1, Integer::sum);
    shard.members().forEach(member -> memberCounts.merge(member.serverId(), 1, Integer::sum));
    learners.forEach(serverId -> learnerCounts.merge(serverId, 1, Integer::sum));
    shard
        .witnesses()
        .forEach(witness -> witnessCounts.merge(witness.member().serverId(), 1, Integer::sum));
    int runningCount = countRunning(shard, shard.members());
    int runningCopyCount = countRunning(shard, shard.getCopySet());
    servingCount += runningCopyCount == shard.getCopyCount() ? 1 : 0;
    boolean atTargets =
        learners.isEmpty()
            && shard.members().size() == shard.targets().size()
            && shard.getPrimary().serverId() == shard.targets().getFirst();
    movingCount += atTargets ? 0 : 1;
    if (runningCount < shard.targets().size()) {
      degraded.add(
          new DegradedShard(
              shard.shard(),
              runningCount,
              shard.targets().size(),
              runningCopyCount - runningCount));
    }
  }

  private int countRunning(ShardConfiguration shard, List<Member> processes) {
    return shard.isFenced() ? 0 : (int) processes.stream().filter(runningMembers::contains).count();
  }
}

package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.SplitShard;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rules for splits. One decision copies a shard's configuration and details to its child, and
 * begins an epoch in both. Each server then copies what it has of the shard, so each half continues
 * as the whole shard would have after a handoff. testing/model/split.pml checks this.
 */
public final class SplitRules {
  private SplitRules() {}

  static AdminResult splitShard(ClusterState state, SplitShard request) {
    ShardMap map = state.getView().getShardMap();
    int shard = request.shard();
    if (shard >= map.getShardCount()) {
      return AdminResult.ofRefusal(
          "shard=%d is outside shardCount=%d".formatted(shard, map.getShardCount()));
    }
    if (map.getRangeVersion(shard) == request.rangeVersion()) {
      if (!map.isSplittable(shard)) {
        return AdminResult.ofRefusal(
            "shard=%d has 1/%d of the names, which is the minimum"
                .formatted(shard, map.getMaxShardCount()));
      }
      String blockingReason = findBlockingReason(state, shard);
      if (blockingReason != null) {
        return AdminResult.ofRetry(blockingReason);
      }
      publishSplit(state, shard, "an operator asked for it");
    }
    int child = state.getView().getShardMap().getRangeVersion(shard) - 1;
    return AdminResult.ofDone("shard=%d is split, and shard=%d is new".formatted(shard, child));
  }

  static void applyPlan(ClusterState state, List<Command.Split> splits) {
    for (Command.Split split : splits) {
      if (state.getView().getShard(split.shard()).version() == split.expectedVersion()
          && findBlockingReason(state, split.shard()) == null) {
        publishSplit(state, split.shard(), split.reason());
      }
    }
  }

  private static @Nullable String findBlockingReason(ClusterState state, int shard) {
    ShardConfiguration current = state.getView().getShard(shard);
    if (current.isSealed()) {
      return "shard=%d is sealed: run `gemlog admin accept-loss %d` first".formatted(shard, shard);
    }
    if (!isSplittable(current) || !current.members().stream().allMatch(state::isCurrent)) {
      return "shard=%d is not at full strength, or is moving".formatted(shard);
    }
    // A split that the log has lost would share its child's id with this one.
    return hasFrozenShard(state)
        ? "a server has not shown its view since the controllers rebooted: check the status"
        : null;
  }

  /**
   * Returns whether the members' replicas are all that {@code shard} relies on. A server does not
   * copy a witness's segments to the child.
   */
  public static boolean isSplittable(ShardConfiguration shard) {
    return !shard.isFenced()
        && !shard.isSealed()
        && shard.witnesses().isEmpty()
        && shard.formerCopySets().isEmpty()
        && shard.getLearners().isEmpty()
        && shard.members().size() == shard.targets().size();
  }

  private static boolean hasFrozenShard(ClusterState state) {
    ClusterView view = state.getView();
    return view.getServers().stream().anyMatch(server -> state.getAwaitedViewIndex(server.id()) > 0)
        && IntStream.range(0, view.getShardCount())
            .anyMatch(shard -> RebootRules.isFrozen(state, view.getShard(shard)));
  }

  /**
   * Repeats the splits of a server's view that the log has lost, if a frozen shard may have acted
   * on one. The ids of the children require all of them, in order.
   */
  static void repeatLostSplits(ClusterState state, ShardMap shown) {
    ClusterView view = state.getView();
    int count = view.getShardCount();
    if (count > 0
        && shown.continues(view.getShardMap())
        && shown.listParents(count).stream()
            .anyMatch(
                parent -> parent < count && RebootRules.isFrozen(state, view.getShard(parent)))) {
      shown
          .listParents(count)
          .forEach(parent -> publishSplit(state, parent, "the controllers had lost this split"));
    }
  }

  private static void publishSplit(ClusterState state, int shard, String reason) {
    ShardConfiguration current = state.getView().getShard(shard);
    int child = state.getView().getShardCount();
    RecoveryHistory recoveries =
        current.recoveries().limitLength(RecoveryHistory.getMaxLength(child + 1));
    state.publishSplit(
        current.withRecoveriesInNextEpoch(recoveries),
        "split, with shard=%d as its upper half: %s".formatted(child, reason));
  }
}

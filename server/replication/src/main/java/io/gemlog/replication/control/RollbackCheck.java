package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardLineage;
import io.gemlog.runtime.NodeFailureException;
import java.util.List;

/**
 * Compares views, to keep a server that missed a rollback apart from the cluster that continued.
 */
final class RollbackCheck {
  private RollbackCheck() {}

  /**
   * Stops the server if the controllers' {@code delta} has a recovery that {@code seenView} has
   * passed without it. The server's records would then pass for those of the current history.
   */
  static void checkHistory(ClusterView seenView, ClusterDelta delta) {
    if (!isSameCluster(seenView, delta)) {
      return;
    }
    // A forced recovery may have lost a decision of an earlier generation that no server acted on.
    boolean coversDelta =
        delta.index() <= seenView.getIndex()
            && delta.index() / ClusterView.GENERATION_STEP
                == seenView.getIndex() / ClusterView.GENERATION_STEP;
    int commonCount = countCommonShards(seenView, delta);
    for (ShardConfiguration current : delta.shards()) {
      ShardLineage lineage = current.recoveries().lineage();
      if (lineage.getFirstEpoch() == 0 || current.shard() >= commonCount) {
        continue;
      }
      ShardConfiguration seen = seenView.getShard(current.shard());
      if (lineage.divergesFrom(
              seen.recoveries().lineage(), coversDelta ? Long.MAX_VALUE : seen.epoch())
          || (delta.index() > seenView.getIndex() && omitsListedBranches(lineage, seen))) {
        throw new NodeFailureException(
            "the cluster was rolled back without this disk, and has recovered shard=%d within the history that the disk has seen, up to epoch=%d and viewIndex=%d: the server can join only with an empty data directory. Keep this one, which may hold entries that the cluster lacks"
                .formatted(current.shard(), seen.epoch(), seenView.getIndex()));
      }
    }
  }

  /**
   * Returns whether {@code lineage} has passed the epoch of {@code seen} in a branch before all
   * that it lists.
   */
  private static boolean omitsListedBranches(ShardLineage lineage, ShardConfiguration seen) {
    return !lineage.hasForgottenEpoch(seen.epoch())
        && seen.recoveries().lineage().hasForgottenEpoch(lineage.findBranchStart(seen.epoch()));
  }

  /**
   * Returns the shards of {@code delta} that no longer list the branch that {@code view} has
   * reached.
   */
  static List<ShardConfiguration> listUncomparableShards(ClusterView view, ClusterDelta delta) {
    if (delta.index() <= view.getIndex() || !isSameCluster(view, delta)) {
      return List.of();
    }
    int commonCount = countCommonShards(view, delta);
    return delta.shards().stream()
        .filter(
            next ->
                next.shard() < commonCount
                    && next.recoveries().isAbridged(delta.shardCount())
                    && next.recoveries()
                        .lineage()
                        .hasForgottenEpoch(view.getShard(next.shard()).epoch()))
        .toList();
  }

  /**
   * Checks {@code current}, a shard of {@code delta}, with the {@code whole} history from the
   * archive.
   */
  static void checkWholeHistory(
      ClusterView seenView, ClusterDelta delta, ShardConfiguration current, RecoveryHistory whole) {
    checkHistory(
        seenView,
        new ClusterDelta(
            0,
            delta.index(),
            delta.metadata(),
            delta.shardCount(),
            delta.controllers(),
            List.of(),
            List.of(current.withWholeHistory(whole))));
  }

  /**
   * Returns whether {@code delta} has a higher index than {@code view}, but other recoveries or too
   * many to compare.
   */
  static boolean hasDivergentHistory(ClusterView view, ClusterDelta delta) {
    if (delta.index() <= view.getIndex() || !isSameCluster(view, delta)) {
      return false;
    }
    int commonCount = countCommonShards(view, delta);
    for (ShardConfiguration next : delta.shards()) {
      if (next.shard() >= commonCount) {
        continue;
      }
      ShardConfiguration seen = view.getShard(next.shard());
      ShardLineage nextLineage = next.recoveries().lineage();
      ShardLineage seenLineage = seen.recoveries().lineage();
      if (nextLineage.divergesFrom(seenLineage, seen.epoch())
          || seenLineage.divergesFrom(nextLineage, Long.MAX_VALUE)) {
        return true;
      }
    }
    return !listUncomparableShards(view, delta).isEmpty();
  }

  /**
   * Returns the number of shards to compare. A shard is recovered after a rollback before it is
   * split, so its parent shows what a later child would.
   */
  private static int countCommonShards(ClusterView view, ClusterDelta delta) {
    return Math.min(view.getShardCount(), delta.shardCount());
  }

  private static boolean isSameCluster(ClusterView view, ClusterDelta delta) {
    return view.getMetadata().bootstrapId() == delta.metadata().bootstrapId();
  }
}

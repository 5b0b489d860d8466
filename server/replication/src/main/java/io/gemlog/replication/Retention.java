package io.gemlog.replication;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.Position;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which of the data in {@code replica} and its segments this server must keep. */
record Retention(ReplicationContext context, Replica replica) {
  /**
   * Returns a possible commit here that a recovery has left out, or null. Only an operator gives it
   * up.
   */
  @Nullable Position findLostCommit() {
    if (replica.getConfiguration().recoveries().points().isEmpty() || replica.isFetchingHistory()) {
      return null;
    }
    ShardStorage storage = replica.getStorage();
    Position lost = findLostPosition(storage.getCommitPosition(), storage.getLastPosition());
    return lost != null
        ? lost
        : context.segments().getRanges(replica.getShard()).stream()
            .map(range -> findLostPosition(range.commit(), range.tail()))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  private @Nullable Position findLostPosition(Position commit, Position tail) {
    if (replica.mayRevealLoss(tail)) {
      return tail;
    }
    RecoveryHistory missed =
        replica
            .getConfiguration()
            .recoveries()
            .omitPointsBefore(tail)
            .omitPoints(replica::hasSupplied);
    return missed.revealsLoss(commit) ? commit : null;
  }

  /** Returns whether members hold everything in the segments: this server, or all targets. */
  boolean areSegmentsRedundant() {
    ShardConfiguration configuration = replica.getConfiguration();
    return ((replica.isRunningMember() && !mayRepairFromSegments())
            || (!configuration.getHolders().contains(context.self().serverId())
                && isAtFullStrength()))
        && hasNoLostCommit();
  }

  private boolean hasNoLostCommit() {
    return !replica.isFetchingHistory() && findLostCommit() == null;
  }

  /** Until a second member has joined, a corrupt block may have its only other copy there. */
  private boolean mayRepairFromSegments() {
    ShardConfiguration configuration = replica.getConfiguration();
    return configuration.members().size() == 1
        && (!replica.getStorage().getDamagedRanges().isEmpty()
            || (configuration.lacksCopies()
                && context.storage().getDiskSpace() == DiskSpace.AMPLE));
  }

  /** Returns whether the shard is at full strength without this server. */
  boolean isReplicaRedundant() {
    return !replica.getConfiguration().involvesServer(context.self().serverId())
        && isAtFullStrength()
        && hasNoLostCommit();
  }

  private boolean isAtFullStrength() {
    return isAtFullStrength(context.view(), replica.getConfiguration());
  }

  static boolean isAtFullStrength(ClusterView view, ShardConfiguration configuration) {
    return !configuration.isFenced()
        && configuration.getLearners().isEmpty()
        && configuration.members().stream()
            .allMatch(member -> view.getServer(member.serverId()).isCurrent(member));
  }

  /** Returns whether this target must drop its replica now, in order to join. */
  boolean needsReset() {
    ShardConfiguration configuration = replica.getConfiguration();
    int serverId = context.self().serverId();
    if (replica.isUsable()
        || configuration.isFenced()
        || !configuration.getLearners().contains(serverId)
        || context.peers().getStatus(configuration.getPrimary()) != PeerStatus.HEALTHY
        || !hasNoLostCommit()) {
      return false;
    }
    // One running learner at a time, so that a sole member is not left as the only copy.
    return configuration.members().size() > 1
        || listPrecedingLearners(configuration, serverId).stream()
            .map(context.peers()::findLatestPeer)
            .noneMatch(peer -> peer != null && peer.getStatus() == PeerStatus.HEALTHY);
  }

  /**
   * Returns the learners that join before {@code serverId}. A sibling of the primary is not one: it
   * has the same disk, and joins only after a handoff to another learner.
   */
  static List<Integer> listPrecedingLearners(ShardConfiguration configuration, int serverId) {
    int primaryId = configuration.getPrimary().serverId();
    return configuration.getLearners().stream()
        .takeWhile(learnerId -> learnerId != serverId)
        .filter(learnerId -> !Partitions.areSiblings(learnerId, primaryId))
        .toList();
  }
}

package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the controllers' changes from a running server until they provably continue its view. After
 * more recoveries than a view lists, that takes the archived history of each of its shards. Owned
 * by the loop.
 */
final class ViewAdmission {
  private final ClusterView view;
  private final int serverId;
  private final RecoveryArchiveClient archive;
  private final Deque<ShardConfiguration> uncheckedShards = new ArrayDeque<>();

  /** The delta that {@link #uncheckedShards} are from. */
  private @Nullable ClusterDelta heldDelta;

  ViewAdmission(ClusterView view, int serverId, RecoveryArchiveClient archive) {
    this.view = view;
    this.serverId = serverId;
    this.archive = archive;
  }

  /**
   * Returns whether {@code delta} may be applied now, or stops the server if it has missed a
   * rollback.
   */
  boolean tryAdmitDelta(ClusterDelta delta) {
    RollbackCheck.checkHistory(view, delta);
    if (delta.afterIndex() > view.getIndex() || delta.index() <= view.getIndex()) {
      return true; // It changes nothing.
    }
    uncheckedShards.clear();
    RollbackCheck.listUncomparableShards(view, delta).stream()
        .filter(next -> view.getShard(next.shard()).involvesServer(serverId))
        .forEach(uncheckedShards::add);
    heldDelta = delta;
    return pollCheckedDelta() != null;
  }

  /**
   * Returns whether {@code delta} has made the held one outdated, for which the archive has no
   * answer.
   */
  boolean supersedesHeldDelta(ClusterDelta delta) {
    return heldDelta != null && delta.afterIndex() > view.getIndex() && !delta.shards().isEmpty();
  }

  /** Continues the check, and returns the held delta once that is complete. */
  @Nullable ClusterDelta pollCheckedDelta() {
    ClusterDelta delta =
        heldDelta != null && heldDelta.index() > view.getIndex() ? heldDelta : null;
    while (delta != null && !uncheckedShards.isEmpty()) {
      ShardConfiguration next = uncheckedShards.getFirst();
      RecoveryHistory whole = archive.findWholeHistory(next.shard(), next.recoveries());
      if (whole == null) {
        return null;
      }
      RollbackCheck.checkWholeHistory(view, delta, next, whole);
      uncheckedShards.removeFirst();
    }
    heldDelta = null;
    return delta;
  }
}

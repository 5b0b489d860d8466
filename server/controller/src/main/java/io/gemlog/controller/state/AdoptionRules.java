package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The rules for the shards of a view that a forced recovery has adopted. */
public final class AdoptionRules {

  private AdoptionRules() {}

  /**
   * Declares {@code lostServerIds} lost, and fences each shard that has a server outside {@code
   * runningServerIds}. Such a server may have acted on a configuration that it did not store. A
   * lost one has not even shown those that it stored, so its shards also wait for an operator. So
   * do those of a server whose view was lost in an unfinished wait after a reboot.
   */
  public static void fenceUncertainShards(
      ClusterState state, Set<Integer> runningServerIds, List<Integer> lostServerIds) {
    ClusterView view = state.getView();
    Set<Integer> newlyLostIds =
        lostServerIds.stream()
            .map(view::getServer)
            .filter(server -> server.hasDiskOf(server.toMember()))
            .map(ServerInfo::id)
            .collect(Collectors.toSet());
    lostServerIds.forEach(id -> OperatorRules.declarePartitionLost(state, view.getServer(id)));
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      ShardConfiguration adopted = view.getShard(shard);
      ShardDetails details = state.getShardDetails(shard);
      Fence fence = adopted.fence();
      if (fence != null) {
        details.raiseFloor(fence.raisedFloor());
        details.floor = fence.floor();
      }
      details.forgetLostViews();
      boolean mayBeSuperseded =
          adopted.getServerIds().stream()
              .anyMatch(id -> newlyLostIds.contains(id) || LostViewRules.isViewLost(state, id));
      if (!mayBeSuperseded && runningServerIds.containsAll(adopted.getServerIds())) {
        details.floorExact =
            !adopted.mayBeSuperseded()
                && adopted.getCopySets().stream().allMatch(copySet -> copySet.size() > 1);
      } else {
        fenceShard(state, adopted, mayBeSuperseded, "fenced by a forced recovery");
      }
    }
    LostViewRules.forgetLosses(state);
  }

  /** Fences a shard above the versions and epochs of the configurations that may be lost. */
  static void fenceShard(
      ClusterState state, ShardConfiguration current, boolean mayBeSuperseded, String reason) {
    Fence fence = current.fence();
    // A confirmation may date from before a lost recovery.
    Fence.State fenceState =
        fence == null || fence.state() == Fence.State.CONFIRMED
            ? Fence.State.RECOVERING
            : fence.state();
    state.publishChange(
        current.withFenceAfter(
            ShardConfiguration.LOST_VERSION_LIMIT,
            state
                .getShardDetails(current.shard())
                .createFence(fenceState, mayBeSuperseded || current.mayBeSuperseded())),
        reason);
  }
}

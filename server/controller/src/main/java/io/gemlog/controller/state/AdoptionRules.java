package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.List;
import java.util.Set;

/** The rules for the shards of a view that a forced recovery has adopted. */
public final class AdoptionRules {

  private AdoptionRules() {}

  /**
   * Declares {@code lostServerIds} lost, and fences each shard that has a server outside {@code
   * runningServerIds}. Such a server may have acted on a configuration that it did not store.
   */
  public static void fenceUncertainShards(
      ClusterState state, Set<Integer> runningServerIds, List<Integer> lostServerIds) {
    ClusterView view = state.getView();
    lostServerIds.forEach(id -> OperatorRules.declarePartitionLost(state, view.getServer(id)));
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      ShardConfiguration adopted = view.getShard(shard);
      ShardDetails details = state.getShardDetails(shard);
      Fence fence = adopted.fence();
      if (fence != null) {
        details.raiseFloor(fence.raisedFloor());
        details.floor = fence.floor();
      }
      if (runningServerIds.containsAll(adopted.getServerIds())) {
        details.floorExact = adopted.getCopySets().stream().allMatch(copySet -> copySet.size() > 1);
      } else {
        // A confirmation may date from before a lost recovery.
        Fence.State fenceState =
            fence == null || fence.state() == Fence.State.CONFIRMED
                ? Fence.State.RECOVERING
                : fence.state();
        state.publishChange(
            adopted.withFenceAfter(
                ShardConfiguration.LOST_VERSION_LIMIT, details.createFence(fenceState)),
            "fenced by a forced recovery");
      }
    }
  }
}

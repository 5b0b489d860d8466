package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The rules for a view that the {@link RebootRules} await, and that is lost with its disk. Its
 * server may have continued a shard alone, or with any other servers. The shard therefore stays
 * frozen until every server has shown its view. Unless it has then adopted a configuration without
 * that server, it is fenced until the lost disks return or an operator confirms the other ones.
 * testing/model/reboots.pml checks these rules.
 */
public final class LostViewRules {
  private LostViewRules() {}

  /** Returns whether {@code shard} awaits the view of each server that {@link #mayHoldShards}. */
  public static boolean awaitsAllViews(ClusterState state, int shard) {
    return state.getShardDetails(shard).lostViewIndex > 0;
  }

  public static boolean mayHoldShards(ServerInfo server) {
    return server.drainState() != DrainState.DECOMMISSIONED;
  }

  static boolean isFrozenSince(ClusterState state, int shard, long viewIndex) {
    return awaitsAllViews(state, shard)
        && state.getShardDetails(shard).lostViewIndex <= viewIndex
        && state.getView().getServers().stream()
            .anyMatch(
                server -> mayHoldShards(server) && state.getAwaitedViewIndex(server.id()) > 0);
  }

  /** Returns whether the view of any server is lost. */
  static boolean hasLostView(ClusterState state) {
    return state.getView().getServers().stream().anyMatch(server -> isViewLost(state, server.id()));
  }

  private static boolean hasLostView(ClusterState state, int shard) {
    return RebootRules.getDecidingServerIds(state, shard).stream()
        .anyMatch(serverId -> isViewLost(state, serverId));
  }

  static boolean isViewLost(ClusterState state, int serverId) {
    return state.getView().findServer(serverId) != null
        && state.getServerDetails(serverId).lostViewIndex > 0;
  }

  /**
   * Returns the servers whose lost view is from a disk that the view of {@code adopted} has given
   * up too, and that have started in no other history since. They have lost no later view.
   */
  static Set<Integer> selectKnownLosses(ClusterState adopted, ClusterState logState) {
    Set<Integer> serverIds = new HashSet<>();
    for (ServerInfo logged : logState.getView().getServers()) {
      int id = logged.id();
      if (isViewLost(adopted, id)
          && !adopted.hasDiskOf(new Member(id, adopted.getServerDetails(id).lostViewIncarnation))
          && adopted.getView().getServer(id).recentStarts().stream()
              .anyMatch(start -> start.processId() == logged.processId())) {
        serverIds.add(id);
      }
    }
    return serverIds;
  }

  /** Returns whether {@code logState} has fenced an earlier version of {@code shard} for a loss. */
  static boolean followsFence(ClusterState logState, ShardConfiguration shard) {
    ShardConfiguration logged = logState.findShard(shard.shard());
    return logged != null
        && logged.version() < shard.version()
        && logState.getShardDetails(shard.shard()).awaitsLostDisks;
  }

  /** Returns whether a lost view can still decide how some shard continues. */
  private static boolean hasUnsettledShard(ClusterState state) {
    return !RebootRules.listFrozenShards(state).isEmpty()
        || IntStream.range(0, state.getView().getShardCount())
            .anyMatch(shard -> state.getShardDetails(shard).awaitsLostDisks);
  }

  /** Must precede the wait that follows another reboot. */
  static void forgetSettledLosses(ClusterState state) {
    if (hasLostView(state) && !hasUnsettledShard(state)) {
      forgetLosses(state);
    }
  }

  /**
   * Keeps another reboot from fencing the shards that have continued since a loss. Those that still
   * await the lost disks keep their fence, which only an operator can then end.
   */
  static void forgetLossesOfContinuedShards(ClusterState state) {
    int shardCount = state.getView().getShardCount();
    if (hasLostView(state)
        && RebootRules.listFrozenShards(state).isEmpty()
        && IntStream.range(0, shardCount)
            .anyMatch(
                shard ->
                    !state.getShardDetails(shard).awaitsLostDisks && hasLostView(state, shard))) {
      IntStream.range(0, shardCount)
          .forEach(shard -> state.getShardDetails(shard).forgetLostViews());
      forgetLosses(state);
    }
  }

  static void forgetLosses(ClusterState state) {
    state.getView().getServers().forEach(server -> forgetLoss(state, server.id()));
  }

  private static void forgetLoss(ClusterState state, int serverId) {
    state.getServerDetails(serverId).lostViewIndex = 0;
  }

  /** Must precede the end of the wait for {@code serverId}. */
  static void recordLoss(ClusterState state, int serverId) {
    ServerDetails details = state.getServerDetails(serverId);
    if (details.lostViewIndex == 0) {
      details.lostViewIndex = details.awaitedViewIndex;
    }
    details.lostViewIncarnation = state.getView().getServer(serverId).incarnation();
  }

  /**
   * Ends the loss of a view if the absent disk that {@code serverId} has just registered is the one
   * that had it, and the log lacks nothing of its view at {@code storedViewIndex}.
   */
  static void handleReturnedDisk(ClusterState state, int serverId, long storedViewIndex) {
    ServerDetails details = state.getServerDetails(serverId);
    if (storedViewIndex > 0
        && storedViewIndex <= details.lostViewIndex
        && state.hasDiskOf(new Member(serverId, details.lostViewIncarnation))) {
      forgetLoss(state, serverId);
      decideShards(
          state,
          IntStream.range(0, state.getView().getShardCount())
              .filter(shard -> state.getShardDetails(shard).dependsOnLostViews())
              .boxed()
              .toList());
    }
  }

  /**
   * Makes those of {@code frozenShards} await all views that a server with a lost view could have
   * continued. Must precede the end of a wait.
   */
  static void awaitAllViews(ClusterState state, List<Integer> frozenShards) {
    // A shard may have changed between two reboots, so only the latest one is certain to bound it.
    long rebootIndex =
        state.getView().getServers().stream()
            .mapToLong(server -> state.getAwaitedViewIndex(server.id()))
            .max()
            .orElseThrow();
    for (int shard : frozenShards) {
      if (!awaitsAllViews(state, shard)
          && !involvesOperator(state.getView().getShard(shard))
          && hasLostView(state, shard)) {
        state.getShardDetails(shard).lostViewIndex = rebootIndex;
      }
    }
  }

  /** Advances {@code shards}, which were frozen or fenced when a view was shown, lost or found. */
  static void decideShards(ClusterState state, List<Integer> shards) {
    for (int shard : shards) {
      ShardConfiguration current = state.getView().getShard(shard);
      ShardDetails details = state.getShardDetails(shard);
      boolean hasLostView = hasLostView(state, shard);
      if (!hasLostView) {
        details.lostViewIndex = 0;
      }
      if (RebootRules.isFrozen(state, current)) {
        continue;
      }
      if (!hasLostView) {
        resumeRecovery(state, current);
      } else if (details.lostViewIndex > 0) {
        fenceShard(state, current);
      }
    }
  }

  private static boolean involvesOperator(ShardConfiguration shard) {
    return shard.hasFenceState(Fence.State.SALVAGING)
        || (shard.mayBeSuperseded() && !shard.hasFenceState(Fence.State.CONFIRMED));
  }

  private static void fenceShard(ClusterState state, ShardConfiguration current) {
    ShardDetails details = state.getShardDetails(current.shard());
    details.lostViewIndex = 0;
    details.awaitsLostDisks = !current.mayBeSuperseded();
    details.floorExact = false;
    AdoptionRules.fenceShard(
        state,
        current,
        /* mayBeSuperseded= */ true,
        "fenced: a disk that knew its latest configuration may be lost");
  }

  private static void resumeRecovery(ClusterState state, ShardConfiguration current) {
    ShardDetails details = state.getShardDetails(current.shard());
    if (details.awaitsLostDisks && !current.hasFenceState(Fence.State.SALVAGING)) {
      Fence.State fenceState =
          current.hasFenceState(Fence.State.CONFIRMED)
              ? Fence.State.CONFIRMED
              : Fence.State.RECOVERING;
      state.publishChange(
          current.withFence(details.createFence(fenceState, /* mayBeSuperseded= */ false)),
          "the lost disks have returned, and know no later configuration");
    }
    details.forgetLostViews();
  }
}

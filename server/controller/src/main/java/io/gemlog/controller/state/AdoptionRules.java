package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ProcessStart;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rules for the servers and shards of a view that a forced recovery has adopted. */
public final class AdoptionRules {

  private AdoptionRules() {}

  /**
   * Repeats the registrations that only a rolled-back {@code logView} has, so that their processes
   * keep running. Returns the ids of those servers, which have restarted since the adopted view.
   * See journal/halt-after-a-discarded-registration.md.
   */
  public static Set<Integer> repeatRegistrations(
      ClusterState state, ClusterView logView, Set<Integer> runningServerIds) {
    ClusterView view = state.getView();
    // A process with a role in a discarded configuration must not keep its state.
    Set<Member> holders = new HashSet<>();
    for (int shard = 0; shard < logView.getShardCount(); shard++) {
      logView.getShard(shard).getCopySets().forEach(holders::addAll);
    }
    Set<Integer> serverIds = new HashSet<>();
    for (ServerInfo logged : logView.getServers()) {
      ServerInfo adopted = view.findServer(logged.id());
      if (runningServerIds.contains(logged.id())
          && logged.ready()
          && !holders.contains(logged.toMember())
          && (adopted == null || continuesRegistration(logged, adopted))) {
        state.publishServer(
            mergeRegistrations(logged, adopted, view.getMetadata().decisionCount()));
        state.getServerDetails(logged.id()).reportedIncarnation = logged.incarnation();
        serverIds.add(logged.id());
      }
    }
    return serverIds;
  }

  /**
   * Returns whether {@code logged} started on the disk that {@code adopted} last used, and both
   * views trust that disk alike. An older disk would have received the adopted incarnation again.
   */
  private static boolean continuesRegistration(ServerInfo logged, ServerInfo adopted) {
    long startCount = logged.incarnation() - adopted.incarnation();
    List<ProcessStart> starts = logged.recentStarts();
    return startCount > 0
        && startCount < ServerRules.MAX_RECENT_STARTS
        && (startCount == starts.size()
            || (startCount < starts.size()
                && starts.get((int) startCount).processId() == adopted.processId()))
        && logged.trustedSinceIncarnation() == adopted.trustedSinceIncarnation()
        && logged.restoredIncarnations().equals(adopted.restoredIncarnations());
  }

  /** A client of the adopted view would take a start below its decision count for a rollback. */
  private static ServerInfo mergeRegistrations(
      ServerInfo logged, @Nullable ServerInfo adopted, long decisionCount) {
    List<ProcessStart> starts = new ArrayList<>();
    logged.recentStarts().stream()
        .limit(logged.incarnation() - (adopted == null ? 0 : adopted.incarnation()))
        .forEach(start -> starts.add(new ProcessStart(start.processId(), decisionCount)));
    if (adopted != null) {
      starts.addAll(adopted.recentStarts());
    }
    return new ServerInfo(
        logged.id(),
        logged.location(),
        logged.incarnation(),
        logged.processId(),
        logged.ready(),
        logged.trustedSinceIncarnation(),
        logged.restoredIncarnations(),
        starts.stream().limit(ServerRules.MAX_RECENT_STARTS).toList(),
        adopted == null ? DrainState.ACTIVE : adopted.drainState());
  }

  /**
   * Declares {@code lostServerIds} lost, and fences each shard that has a server outside {@code
   * runningServerIds}. Such a server may have acted on a configuration that it did not store. A
   * lost one has not even shown those that it stored, so its shards also wait for an operator. So
   * do those of a server whose view {@code logState} has lost in an unfinished wait after a reboot.
   */
  public static void fenceUncertainShards(
      ClusterState state,
      ClusterState logState,
      Set<Integer> runningServerIds,
      List<Integer> lostServerIds) {
    ClusterView view = state.getView();
    Set<Integer> knownLossIds = LostViewRules.selectKnownLosses(state, logState);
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
      // A successor of the fence for a lost view shows by itself whether it still awaits an
      // operator.
      Set<Integer> decidedLossIds =
          LostViewRules.followsFence(logState, adopted) ? knownLossIds : Set.of();
      boolean mayBeSuperseded =
          adopted.getServerIds().stream()
              .anyMatch(
                  id ->
                      newlyLostIds.contains(id)
                          || (LostViewRules.isViewLost(state, id) && !decidedLossIds.contains(id)));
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

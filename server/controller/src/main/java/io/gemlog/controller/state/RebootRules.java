package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rules after a reboot of several controllers, whose log may then lack decisions. Every
 * server's view is <i>awaited</i>, and a shard is <i>frozen</i> while that of a server is which
 * could have made its next decision. A frozen shard keeps its version, so a higher one in any view
 * is a lost decision, and is adopted. If too many of those views are lost with their disks, the
 * shard waits for an operator. testing/model/reboots.pml checks these rules.
 */
public final class RebootRules {
  private static final Logger LOG = LoggerFactory.getLogger(RebootRules.class);

  private RebootRules() {}

  public static boolean isFrozen(ClusterState state, ShardConfiguration shard) {
    return isFrozenSince(state, shard, Long.MAX_VALUE);
  }

  /** Returns the servers of which one has stored any later configuration of {@code shard}. */
  public static Set<Integer> getDecidingServerIds(
      ShardConfiguration shard, List<Integer> possibleSuccessorIds) {
    Set<Integer> serverIds = new TreeSet<>(possibleSuccessorIds);
    shard.getCopySet().forEach(copy -> serverIds.add(copy.serverId()));
    return serverIds;
  }

  public static List<Integer> getPossibleSuccessorIds(ClusterState state, int shard) {
    return state.getShardDetails(shard).possibleSuccessorIds;
  }

  /** Returns whether {@code shard} has been frozen since {@code viewIndex} or earlier. */
  private static boolean isFrozenSince(
      ClusterState state, ShardConfiguration shard, long viewIndex) {
    for (int serverId :
        getDecidingServerIds(shard, getPossibleSuccessorIds(state, shard.shard()))) {
      long awaitedViewIndex = state.getAwaitedViewIndex(serverId);
      if (awaitedViewIndex > 0 && awaitedViewIndex <= viewIndex) {
        return true;
      }
    }
    return false;
  }

  static void recordBoots(ClusterState state, Command.RecordBoots command) {
    state.putBootIds(command.bootIds());
    if (!command.mayHaveLostDecisions()) {
      return;
    }
    ClusterView view = state.getView();
    Set<Integer> decidingServerIds = new TreeSet<>();
    listFrozenShards(state)
        .forEach(shard -> decidingServerIds.addAll(getDecidingServerIds(state, shard)));
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      ShardDetails details = state.getShardDetails(shard);
      // The wait after an earlier reboot continues.
      details.possibleSuccessorIds =
          details.possibleSuccessorIds.stream()
              .filter(serverId -> state.getAwaitedViewIndex(serverId) > 0)
              .toList();
      awaitSuccessorsOf(state, view.getShard(shard));
      // No view shows that a sole member has raised its floor.
      details.floorOutdated |= view.getShard(shard).getCopyCount() == 1;
    }
    for (ServerInfo server : view.getServers()) {
      ServerDetails details = state.getServerDetails(server.id());
      details.viewLost &= decidingServerIds.contains(server.id());
      if (details.awaitedViewIndex == 0 && server.hasDiskOf(server.toMember())) {
        details.awaitedViewIndex = view.getIndex();
      }
    }
  }

  /**
   * Any server of a fenced shard could have reopened it, and replaced a sole member at its floor,
   * without telling a copy.
   */
  private static void awaitSuccessorsOf(ClusterState state, ShardConfiguration shard) {
    if (shard.isFenced() || shard.getCopyCount() == 1) {
      addPossibleSuccessors(state, shard, shard.getServerIds());
    }
  }

  private static void addPossibleSuccessors(
      ClusterState state, ShardConfiguration shard, Collection<Integer> serverIds) {
    ShardDetails details = state.getShardDetails(shard.shard());
    details.possibleSuccessorIds =
        Stream.concat(details.possibleSuccessorIds.stream(), serverIds.stream())
            .distinct()
            .toList();
  }

  static void applyView(ClusterState state, Command.ShowView view) {
    long awaitedViewIndex = state.getAwaitedViewIndex(view.serverId());
    if (awaitedViewIndex == 0) {
      return;
    }
    SplitRules.repeatLostSplits(state, view.shardMap());
    List<Integer> uncertainShards = listUncertainShards(state, view.diskLost());
    for (ShardConfiguration shown : view.shards()) {
      ShardConfiguration current = state.findShard(shown.shard());
      if (current != null
          && shown.version() > current.version()
          && isFrozenSince(state, current, awaitedViewIndex)) {
        view.servers().stream()
            .filter(server -> shown.involvesServer(server.id()))
            .forEach(server -> addIfUnknown(state, server, awaitedViewIndex));
        adoptConfiguration(state, shown, view.serverId());
      }
    }
    for (Proposal proposal : view.undecidedProposals()) {
      ShardConfiguration current = state.findShard(proposal.shard());
      if (current != null
          && proposal.expectedVersion() == current.version()
          && isFrozenSince(state, current, awaitedViewIndex)) {
        addPossibleSuccessors(state, current, proposal.getPossibleSuccessorIds(current));
      }
    }
    endWait(state, view.serverId(), view.diskLost(), uncertainShards);
  }

  /** Ends any wait for the view of a server whose disk an operator has declared lost. */
  static void abandonView(ClusterState state, int serverId) {
    if (state.getAwaitedViewIndex(serverId) > 0) {
      endWait(state, serverId, /* viewLost= */ true, listFrozenShards(state));
    }
  }

  /** Returns the frozen shards, unless no view is lost. */
  private static List<Integer> listUncertainShards(ClusterState state, boolean viewLost) {
    return viewLost
            || state.getView().getServers().stream()
                .anyMatch(server -> hasLostView(state, server.id()))
        ? listFrozenShards(state)
        : List.of();
  }

  private static boolean hasLostView(ClusterState state, int serverId) {
    return state.getView().findServer(serverId) != null
        && state.getServerDetails(serverId).viewLost;
  }

  private static List<Integer> listFrozenShards(ClusterState state) {
    ClusterView view = state.getView();
    return IntStream.range(0, view.getShardCount())
        .filter(shard -> isFrozen(state, view.getShard(shard)))
        .boxed()
        .toList();
  }

  private static Set<Integer> getDecidingServerIds(ClusterState state, int shard) {
    return getDecidingServerIds(
        state.getView().getShard(shard), getPossibleSuccessorIds(state, shard));
  }

  private static void endWait(
      ClusterState state, int serverId, boolean viewLost, List<Integer> uncertainShards) {
    state.getServerDetails(serverId).awaitedViewIndex = 0;
    state.getServerDetails(serverId).viewLost = viewLost;
    for (int shard : uncertainShards) {
      ShardConfiguration current = state.getView().getShard(shard);
      boolean involvesOperator =
          current.hasFenceState(Fence.State.SALVAGING)
              || (current.mayBeSuperseded() && !current.hasFenceState(Fence.State.CONFIRMED));
      if (!involvesOperator && !isFrozen(state, current) && mayBeSuperseded(state, shard)) {
        ShardDetails details = state.getShardDetails(shard);
        details.floorExact = false;
        AdoptionRules.fenceShard(
            state,
            current,
            /* mayBeSuperseded= */ true,
            "fenced: the disks that knew its latest configuration may be lost");
      }
    }
  }

  /**
   * Every copy of a commit has stored its configuration. One lost view among three or more could
   * thus hide only what its server committed as the only member, and a power cut that costs one
   * disk needs no operator. Nor does a former holder that an operator has already given up.
   */
  private static boolean mayBeSuperseded(ClusterState state, int shard) {
    Set<Integer> serverIds = getDecidingServerIds(state, shard);
    long lostCount =
        serverIds.stream()
            .filter(id -> hasLostView(state, id))
            .filter(
                id -> state.getView().getShard(shard).hasCopyOn(id) || !isDeclaredLost(state, id))
            .map(Partitions::getServerId)
            .distinct()
            .count();
    return lostCount >= 2 || (lostCount == 1 && serverIds.size() <= 2);
  }

  private static void addIfUnknown(ClusterState state, ServerInfo server, long awaitedViewIndex) {
    if (state.getView().findServer(server.id()) == null) {
      state.publishServer(server);
      state.getServerDetails(server.id()).awaitedViewIndex = awaitedViewIndex;
    }
  }

  private static void adoptConfiguration(
      ClusterState state, ShardConfiguration shown, int serverId) {
    String reason =
        "the controllers had lost this configuration, which "
            + ServerInfo.formatId(serverId)
            + " has stored";
    LOG.warn("Adopting version={} of shard={}: {}", shown.version(), shown.shard(), reason);
    state.getShardDetails(shown.shard()).floorExact = false;
    state.getShardDetails(shown.shard()).floorOutdated = true;
    state.getShardDetails(shown.shard()).possibleSuccessorIds = List.of();
    awaitSuccessorsOf(state, shown);
    state.publishChange(shown, reason);
  }

  private static boolean isDeclaredLost(ClusterState state, int serverId) {
    ServerInfo server = state.getView().getServer(serverId);
    return !server.hasDiskOf(server.toMember());
  }
}

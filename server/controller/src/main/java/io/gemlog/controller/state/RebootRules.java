package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterView;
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
 * is a lost decision, and is adopted. The {@link LostViewRules} apply if one of those views is lost
 * with its disk. testing/model/reboots.pml checks these rules.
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
    return LostViewRules.isFrozenSince(state, shard.shard(), viewIndex);
  }

  static void recordBoots(ClusterState state, Command.RecordBoots command) {
    state.putBootIds(command.bootIds());
    if (!command.mayHaveLostDecisions()) {
      return;
    }
    ClusterView view = state.getView();
    LostViewRules.forgetSettledLosses(state);
    LostViewRules.forgetLossesOfContinuedShards(state);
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
    List<Integer> uncertainShards =
        view.diskLost() || LostViewRules.hasLostView(state) ? listFrozenShards(state) : List.of();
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

  static List<Integer> listFrozenShards(ClusterState state) {
    ClusterView view = state.getView();
    return IntStream.range(0, view.getShardCount())
        .filter(shard -> isFrozen(state, view.getShard(shard)))
        .boxed()
        .toList();
  }

  static Set<Integer> getDecidingServerIds(ClusterState state, int shard) {
    return getDecidingServerIds(
        state.getView().getShard(shard), getPossibleSuccessorIds(state, shard));
  }

  private static void endWait(
      ClusterState state, int serverId, boolean viewLost, List<Integer> uncertainShards) {
    if (viewLost) {
      LostViewRules.recordLoss(state, serverId);
    }
    LostViewRules.awaitAllViews(state, uncertainShards);
    state.getServerDetails(serverId).awaitedViewIndex = 0;
    LostViewRules.decideShards(state, uncertainShards);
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
    state.getShardDetails(shown.shard()).forgetLostViews();
    awaitSuccessorsOf(state, shown);
    state.publishChange(shown, reason);
  }
}

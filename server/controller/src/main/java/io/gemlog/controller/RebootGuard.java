package io.gemlog.controller;

import io.gemlog.controller.raft.RaftGroup;
import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.Command.RecordBoots;
import io.gemlog.controller.state.Command.ShowView;
import io.gemlog.controller.state.RebootRules;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Notices the reboots of controllers, and collects the views that the {@link RebootRules} await.
 * The quorums tolerate one old disk, so one reboot at a time is only recorded. Local to one term of
 * a leader.
 */
final class RebootGuard {
  private final EventLoop loop;
  private final RaftGroup group;
  private final ClusterState state;
  private final CommandQueue commands;
  private final Map<Connection, Integer> serverIdsByConnection;
  private final long waitNanos;

  /** The servers with a {@link ShowView} that is not yet applied. */
  private final Set<Integer> submittedServerIds = new HashSet<>();

  private final Map<Integer, Runnable> heldRegistrations = new HashMap<>();
  private final Map<Integer, List<Proposal>> proposalsByServerId = new HashMap<>();
  private Map<Integer, Long> submittedBootIds = Map.of();
  private long waitStartNanos;

  RebootGuard(
      NodeContext context,
      RaftGroup group,
      ClusterState state,
      CommandQueue commands,
      Map<Connection, Integer> serverIdsByConnection) {
    this.loop = context.loop();
    this.group = group;
    this.state = state;
    this.commands = commands;
    this.serverIdsByConnection = serverIdsByConnection;
    this.waitNanos = context.settings().get(NodeSettings.COLD_RECOVERY_WAIT);
    this.waitStartNanos = loop.getNanoTime();
  }

  /** Must run before any other command of the term, and before a new boot's first vote counts. */
  void checkBoots() {
    SortedMap<Integer, Long> newBootIds = new TreeMap<>(group.getVoterBootIds());
    newBootIds.entrySet().removeAll(state.getBootIds().entrySet());
    // A state of release 0.1.0 takes no command before its migration.
    if (newBootIds.isEmpty()
        || newBootIds.equals(submittedBootIds)
        || !state.getView().getMetadata().hasBootstrapId()) {
      return;
    }
    boolean mayHaveLostDecisions = newBootIds.size() > 1 || group.getVoterCount() == 1;
    if (commands.submitCommand(
        new RecordBoots(newBootIds, mayHaveLostDecisions), _ -> requestViews())) {
      submittedBootIds = newBootIds;
      waitStartNanos = mayHaveLostDecisions ? loop.getNanoTime() : waitStartNanos;
    }
  }

  void runRound() {
    checkBoots();
    requestViews();
    if (loop.getNanoTime() - waitStartNanos >= waitNanos) {
      for (ServerInfo server : state.getView().getServers()) {
        submitView(
            new ShowView(
                server.id(),
                ShardMap.EMPTY,
                List.of(),
                List.of(),
                List.of(),
                /* diskLost= */ false));
      }
    }
  }

  private void requestViews() {
    serverIdsByConnection.forEach((connection, serverId) -> requestView(serverId, connection));
  }

  void requestView(int serverId, Connection connection) {
    if (needsView(serverId)) {
      connection.send(new FetchView(state.getAwaitedViewIndex(serverId), /* follow= */ false));
    }
  }

  /** Takes the undecided proposals that precede the view of {@code serverId}. */
  void handleProposals(int serverId, List<Proposal> proposals) {
    proposalsByServerId.put(serverId, proposals);
  }

  /** Takes a part of a server's stored or current view, if it has all that the log may lack. */
  void handleView(int serverId, ClusterDelta view, long diskIncarnation, boolean diskReplaced) {
    if (Math.min(view.afterIndex(), view.index()) <= state.getAwaitedViewIndex(serverId)) {
      ServerInfo known = state.getView().findServer(serverId);
      // An intact disk without a stored view reports incarnation 0.
      boolean outdated =
          known != null
              && known.ready()
              && diskIncarnation > 0
              && diskIncarnation < known.incarnation();
      submitView(
          new ShowView(
              serverId,
              view.applyTo(state.getView().getShardMap()),
              view.servers(),
              view.shards(),
              proposalsByServerId.getOrDefault(serverId, List.of()),
              diskReplaced || outdated));
    }
  }

  /** Runs {@code registration} once the view of {@code serverId} is not awaited. */
  void runAfterView(int serverId, Runnable registration) {
    if (state.getAwaitedViewIndex(serverId) == 0) {
      registration.run();
    } else {
      heldRegistrations.put(serverId, registration);
    }
  }

  private boolean needsView(int serverId) {
    return state.getAwaitedViewIndex(serverId) > 0 && !submittedServerIds.contains(serverId);
  }

  private void submitView(ShowView view) {
    int serverId = view.serverId();
    if (needsView(serverId) && commands.submitCommand(view, _ -> finishView(serverId))) {
      submittedServerIds.add(serverId);
    }
  }

  private void finishView(int serverId) {
    submittedServerIds.remove(serverId);
    proposalsByServerId.remove(serverId);
    Runnable registration = heldRegistrations.remove(serverId);
    if (registration != null) {
      registration.run();
    }
  }
}

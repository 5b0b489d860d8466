package io.gemlog.controller;

import io.gemlog.controller.placement.Availability;
import io.gemlog.controller.placement.SplitPlanner;
import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.Command.Split;
import io.gemlog.controller.state.Command.SplitShards;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.SplitStatus;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Submits the splits of the {@link SplitPlanner}, and keeps the first split from cutting off Java
 * clients of release 0.2.0. It is local to one term of a leader, and owned by the loop.
 */
final class SplitManager {
  /** After a restart of all nodes, clients reconnect within this time. */
  private static final long RECONNECTION_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final EventLoop loop;
  private final Executor worker;
  private final ClusterState state;
  private final CommandQueue commands;
  private final Liveness liveness;
  private final boolean automatic;
  private final SplitPlanner planner;
  private final long startNanos;

  /** The servers whose last report named an old client. */
  private final SortedSet<Integer> oldClientServerIds = new TreeSet<>();

  private SortedMap<Integer, String> dueShards = new TreeMap<>();
  private boolean planInFlight;

  SplitManager(
      NodeContext context,
      Executor worker,
      ClusterState state,
      CommandQueue commands,
      Liveness liveness) {
    this.loop = context.loop();
    this.worker = worker;
    this.state = state;
    this.commands = commands;
    this.liveness = liveness;
    int maxDensity = context.settings().get(ControllerSettings.SHARDS_PER_SERVER);
    automatic = !context.settings().get(ControllerSettings.MANUAL_SPLITS);

    int initialServerCount = Math.max(1, state.getExpectedServerCount());
    planner =
        new SplitPlanner(
            Math.min(maxDensity, (double) state.getInitialShardCount() / initialServerCount));
    startNanos = loop.getNanoTime();
  }

  void recordReport(Report report) {
    int serverId = report.sender().serverId();
    planner.recordLoads(serverId, report.loads());
    if (report.hasOldClients()) {
      oldClientServerIds.add(serverId);
    } else {
      oldClientServerIds.remove(serverId);
    }
  }

  SplitStatus getStatus() {
    return new SplitStatus(dueShards.size(), dueShards.isEmpty() ? null : describeOldClients());
  }

  /** Returns the answer to a split that may not cut off old clients, or null if it can proceed. */
  @Nullable AdminResult findOldClientRefusal() {
    String reason = describeOldClients();
    if (reason != null) {
      return AdminResult.ofRefusal(reason);
    }
    return mayHaveUnreportedClients()
        ? AdminResult.ofRetry("the new leader is waiting for clients to reconnect")
        : null;
  }

  /** After the first split, the servers refuse such clients. */
  private @Nullable String describeOldClients() {
    oldClientServerIds.removeIf(liveness::isAbsentForRepairDelay);
    return oldClientServerIds.isEmpty() || state.getView().getShardMap().hasSplits()
        ? null
        : "Java clients of release 0.2.0, which cannot follow a split, have recently used %s: upgrade them, or have them refused with `gemlog admin split SHARD --refuse-old-clients`"
            .formatted(ServerInfo.formatId(oldClientServerIds.first()));
  }

  private boolean mayHaveUnreportedClients() {
    return !state.getView().getShardMap().hasSplits()
        && loop.getNanoTime() - startNanos < RECONNECTION_NANOS;
  }

  void runRound() {
    ClusterView view = state.getView();
    if (!automatic || view.getShardCount() == 0 || planInFlight || !liveness.isWarm()) {
      return;
    }
    Set<Member> healthyMembers = new HashSet<>();
    Set<Integer> healthyIds = new HashSet<>();
    for (ServerInfo server : view.getServers()) {
      Availability availability = liveness.getAvailability(server);
      if (availability.isAvailable()) {
        healthyMembers.add(server.toMember());
        healthyIds.add(server.id());
      }
    }
    int serverCount = (int) healthyIds.stream().map(Partitions::getServerId).distinct().count();
    dueShards =
        planner.findDueShards(view.getShardMap(), serverCount, healthyIds, loop.getNanoTime());
    if (!dueShards.isEmpty() && findOldClientRefusal() == null) {
      startPlanning(view.copy(), dueShards, healthyMembers);
    }
  }

  private void startPlanning(
      ClusterView view, SortedMap<Integer, String> shards, Set<Member> healthyMembers) {
    planInFlight = true;
    worker.execute(
        () -> {
          List<Split> splits = SplitPlanner.selectSplits(view, shards, healthyMembers);
          loop.execute(() -> submitSplits(splits));
        });
  }

  private void submitSplits(List<Split> splits) {
    planInFlight =
        !splits.isEmpty()
            && commands.submitCommand(new SplitShards(splits), _ -> planInFlight = false);
  }
}

package io.gemlog.controller;

import io.gemlog.controller.placement.Availability;
import io.gemlog.controller.placement.SplitPlanner;
import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.Command.SetOldClientUse;
import io.gemlog.controller.state.Command.Split;
import io.gemlog.controller.state.Command.SplitShards;
import io.gemlog.controller.state.ServerDetails.OldClientUse;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.SplitStatus;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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

  /** A server reports an old client for this long, unless it restarts. */
  private static final long IN_USE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** The use by old clients that {@code process} cannot know of has ended by {@code endNanos}. */
  private record EarlierUse(Member process, long endNanos) {}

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

  private final Map<Integer, EarlierUse> earlierUsesByServerId = new HashMap<>();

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
    OldClientUse stored = state.getServerDetails(serverId).getOldClientUse();
    OldClientUse use = findOldClientUse(report, stored);
    if (use != stored) {
      commands.submitCommand(new SetOldClientUse(serverId, use));
    }
    if (use == OldClientUse.REPORTED) {
      oldClientServerIds.add(serverId);
    } else {
      oldClientServerIds.remove(serverId);
    }
  }

  private OldClientUse findOldClientUse(Report report, OldClientUse stored) {
    Member sender = report.sender();
    long nowNanos = loop.getNanoTime();
    if (report.hasOldClients()) {
      earlierUsesByServerId.put(sender.serverId(), new EarlierUse(sender, nowNanos));
      return OldClientUse.REPORTED;
    }
    EarlierUse earlier = earlierUsesByServerId.get(sender.serverId());
    if (earlier == null || !earlier.process().equals(sender)) {
      earlier = new EarlierUse(sender, nowNanos + IN_USE_NANOS);
      earlierUsesByServerId.put(sender.serverId(), earlier);
    }
    return nowNanos - earlier.endNanos() < 0 ? stored : OldClientUse.NONE;
  }

  /** Covers the time before a server's first report, and after an upgrade. */
  private boolean hasStoredOldClientUse() {
    return !state.getView().getShardMap().hasSplits()
        && state.getView().getServers().stream()
            .map(ServerInfo::id)
            .anyMatch(
                id ->
                    state.getServerDetails(id).getOldClientUse() != OldClientUse.NONE
                        && !liveness.isAbsentForRepairDelay(id));
  }

  SplitStatus getStatus() {
    String reason = dueShards.isEmpty() ? null : describeOldClients();
    if (reason == null && !dueShards.isEmpty() && hasStoredOldClientUse()) {
      reason =
          "the first split waits for 10 minutes after an upgrade, in case Java clients of release 0.2.0 are in use";
    }
    return new SplitStatus(dueShards.size(), reason);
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
    if (!dueShards.isEmpty() && findOldClientRefusal() == null && !hasStoredOldClientUse()) {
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

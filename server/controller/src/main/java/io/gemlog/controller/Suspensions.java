package io.gemlog.controller;

import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.Command;
import io.gemlog.controller.state.Command.Request;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.message.ControlMessage.PeerObservation;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.RequestObservation;
import io.gemlog.protocol.message.ControlMessage.ShardLoad;
import io.gemlog.protocol.message.ControlMessage.SlowServers;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the decisions of {@link FailurePolicy} and {@link SlownessPolicy}. Local to one term
 * of a leader.
 */
final class Suspensions {
  private static final Logger LOG = LoggerFactory.getLogger(Suspensions.class);

  /** A plan visits every shard, so one server's is repeated no sooner than this. */
  private static final long PLAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The verdicts visit every link, so they are updated no more often than this. */
  private static final long VERDICT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** In a large cluster, the interval is this much for each server. */
  private static final long VERDICT_INTERVAL_NANOS_PER_SERVER = TimeUnit.MICROSECONDS.toNanos(500);

  private static final int WARM_UP_COUNT = 32;

  private final EventLoop loop;
  private final ClusterState state;
  private final ShardIndex shardIndex;
  private final SuccessorSelector successors;
  private final CommandQueue commands;
  private final Liveness liveness;
  private final FailurePolicy policy = new FailurePolicy();
  private final SlownessPolicy slowness;
  private final ThirdCopyGuard thirdCopies;
  private final Runnable verdictTask = this::updateVerdicts;

  /** It follows all input that is ready, which may withdraw a report. */
  private final DeferredTask decisionTask;

  /** By server id. {@link Long#MAX_VALUE} until the last plan is decided. */
  private final Map<Integer, Long> nextPlanNanos = new HashMap<>();

  /** The versions of the shards that lacked a copy in the last round. */
  private final Map<Integer, Long> incompleteVersions = new HashMap<>();

  private boolean verdictsScheduled;
  private int remainingWarmUpCount = WARM_UP_COUNT;

  /** Null until every running server has had the time to send an observation. */
  private @Nullable SlowServers verdicts;

  Suspensions(
      EventLoop loop,
      ClusterState state,
      CommandQueue commands,
      Liveness liveness,
      SlownessPolicy slowness) {
    this.slowness = slowness;
    this.loop = loop;
    this.state = state;
    this.shardIndex = new ShardIndex(state.getView());
    this.successors = new SuccessorSelector(state.getView());
    this.commands = commands;
    this.liveness = liveness;
    this.thirdCopies =
        new ThirdCopyGuard(
            state, this::createPlanner, request -> commands.submitCommand(new Request(request)));
    this.decisionTask = new DeferredTask(loop, this::applyPolicy);
  }

  void handleObservation(PeerObservation observation) {
    if (state.isReady(observation.sender())) {
      policy.recordObservation(observation, loop.getNanoTime());
      decisionTask.request();
      if (!verdictsScheduled) {
        verdictsScheduled = true;
        long scaledNanos = VERDICT_INTERVAL_NANOS_PER_SERVER * state.getView().getServers().size();
        loop.schedule(Math.max(VERDICT_INTERVAL_NANOS, scaledNanos), verdictTask);
      }
    }
  }

  void recordLoads(int serverId, List<ShardLoad> loads) {
    successors.recordLoads(serverId, loads);
  }

  /** Repeats the verdicts, which a server that has reconnected may have missed. */
  void sendVerdicts(Connection connection) {
    if (verdicts != null) {
      connection.send(verdicts);
    }
  }

  void runRound() {
    policy.forgetAbsentServers(loop.getNanoTime());
    if (state.getView().hasSpareServer()) {
      createPlanner()
          .planMissingCopies(incompleteVersions)
          .forEach(request -> commands.submitCommand(new Request(request)));
      warmUpSuspension();
    }
  }

  /**
   * Plans and decides the suspension of a healthy server, and discards it. The first real one would
   * otherwise link and interpret this code while writes wait.
   */
  private void warmUpSuspension() {
    List<PeerObservation> observations =
        remainingWarmUpCount > 0 ? policy.getObservations() : List.of();
    if (!observations.isEmpty() && state.getView().getShardCount() > 0) {
      Member server = observations.get(remainingWarmUpCount-- % observations.size()).sender();
      commands.dryRunCommands(
          createPlanner().planSuspension(server).stream().<Command>map(Request::new).toList());
    }
  }

  /** As {@link SuspensionPlanner#findPeersOfSoleMembers}. */
  Map<Integer, List<Integer>> findPeersOfSoleMembers() {
    return state.getView().hasSpareServer() ? createPlanner().findPeersOfSoleMembers() : Map.of();
  }

  /** As {@link ThirdCopyGuard#filterProposal}. */
  Optional<Proposal> filterProposal(Member proposer, Proposal proposal) {
    return thirdCopies.filterProposal(proposer, proposal, loop.getNanoTime());
  }

  private void updateVerdicts() {
    verdictsScheduled = false;
    if (!liveness.isWarm()) {
      return;
    }
    long nowNanos = loop.getNanoTime();
    boolean changed =
        slowness.updateVerdicts(
            policy.getObservations().stream()
                .filter(observation -> liveness.isRunning(observation.sender()))
                .toList(),
            server -> state.getView().hasSpareServer() && !policy.isAfterFailover(server, nowNanos),
            nowNanos);
    verdicts = new SlowServers(slowness.getSlowServers());
    if (changed) {
      LOG.info("The slow servers are now {}", verdicts.servers());
      liveness.sendToAllServers(verdicts);
    }
  }

  private SuspensionPlanner createPlanner() {
    long nowNanos = loop.getNanoTime();
    Map<Member, List<Member>> usablePeers = new HashMap<>();
    return new SuspensionPlanner(
        state,
        shardIndex,
        successors,
        primary ->
            usablePeers.computeIfAbsent(
                primary,
                _ ->
                    liveness.isRunning(primary)
                        ? listRunningServers(policy.getUsablePeers(primary, nowNanos))
                        : List.of()));
  }

  private List<Member> listRunningServers(List<Member> servers) {
    List<Member> running = new ArrayList<>(servers.size());
    for (Member server : servers) {
      if (liveness.isRunning(server)) {
        running.add(server);
      }
    }
    return running;
  }

  private void applyPolicy() {
    long nowNanos = loop.getNanoTime();
    FailurePolicy.Actions actions =
        policy.selectActions(state.getView().getServerCount(), nowNanos);
    for (Member server : actions.probes()) {
      liveness.sendToServer(server, new RequestObservation());
    }
    for (Member server : actions.suspensions()) {
      // The next observation repeats a suspension for which the next entry has no capacity.
      if (nowNanos >= nextPlanNanos.getOrDefault(getServerId(server), 0L)
          && !commands.hasFullBatch()) {
        suspendServer(server, nowNanos);
      }
    }
  }

  private void suspendServer(Member server, long nowNanos) {
    nextPlanNanos.put(getServerId(server), nowNanos + PLAN_INTERVAL_NANOS);
    SuspensionPlanner planner = createPlanner();
    int shardCount = 0;
    for (Propose request : planner.planSuspension(server)) {
      if (commands.submitCommand(new Request(request), _ -> finishPlan(server))) {
        nextPlanNanos.put(getServerId(server), Long.MAX_VALUE);
        shardCount += request.proposals().size();
      }
    }
    if (shardCount > 0) {
      for (Member partition : planner.listPartitions(server)) {
        policy.recordSuspension(partition, nowNanos);
      }
      int loggedCount = shardCount;
      // Writes would wait for the logging.
      loop.schedule(
          PLAN_INTERVAL_NANOS,
          () -> LOG.info("Suspended {} in shardCount={} for its silence", server, loggedCount));
    }
  }

  private void finishPlan(Member server) {
    nextPlanNanos.put(getServerId(server), loop.getNanoTime() + PLAN_INTERVAL_NANOS);
  }

  private static int getServerId(Member partition) {
    return Partitions.getServerId(partition.serverId());
  }
}

package io.gemlog.controller;

import io.gemlog.controller.placement.Planner;
import io.gemlog.controller.raft.RaftGroup;
import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.Command;
import io.gemlog.controller.state.Command.Assignment;
import io.gemlog.controller.state.Command.Barrier;
import io.gemlog.controller.state.Command.Migrate;
import io.gemlog.controller.state.Command.RemoveTenantRule;
import io.gemlog.controller.state.Command.Request;
import io.gemlog.controller.state.Command.SetControllers;
import io.gemlog.controller.state.Command.SetTargets;
import io.gemlog.controller.state.RebootRules;
import io.gemlog.controller.state.ServerRules;
import io.gemlog.controller.tenant.TenantSupervisor;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerStatus;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.AdminMessage;
import io.gemlog.protocol.message.AdminMessage.AcceptLoss;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.AwaitCursorReset;
import io.gemlog.protocol.message.AdminMessage.Bootstrap;
import io.gemlog.protocol.message.AdminMessage.ConfirmTime;
import io.gemlog.protocol.message.AdminMessage.DeclareLost;
import io.gemlog.protocol.message.AdminMessage.ForceRecovery;
import io.gemlog.protocol.message.AdminMessage.GetStatus;
import io.gemlog.protocol.message.AdminMessage.ImportLoss;
import io.gemlog.protocol.message.AdminMessage.RemoveController;
import io.gemlog.protocol.message.AdminMessage.Reopen;
import io.gemlog.protocol.message.AdminMessage.ReserveEntryNumbers;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.AdminMessage.SetDrainState;
import io.gemlog.protocol.message.AdminMessage.SplitShard;
import io.gemlog.protocol.message.ControlMessage;
import io.gemlog.protocol.message.ControlMessage.AdvanceTime;
import io.gemlog.protocol.message.ControlMessage.FetchRecoveries;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.ControlMessage.PeerObservation;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.message.ControlMessage.RecoveriesResult;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.ControlMessage.ShardAlerts;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.protocol.message.TenantMessage;
import io.gemlog.protocol.message.TenantMessage.ChangeRules;
import io.gemlog.protocol.message.TenantMessage.GetPrefixStatus;
import io.gemlog.protocol.message.TenantMessage.UsageReport;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The work of a controller during one term as leader, once it has applied all committed entries.
 */
final class Leader {
  /** Keeps clients from filling the queue that the servers' commands need. */
  private static final int MAX_ADMIN_COMMANDS_PER_CONNECTION = 8;

  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int WARM_UP_COUNT = 16;

  private final EventLoop loop;
  private final Executor worker;
  private final RaftGroup group;
  private final ClusterState state;
  private final CommandQueue commands;
  private final Map<Connection, Integer> adminCommandCounts = new HashMap<>();

  private final Liveness liveness;
  private final RelayedContacts relayedContacts;
  private final RegistrationGuard registrations;
  private final RebootGuard reboots;
  private final Suspensions suspensions;
  private final ProposalQueue proposals;
  private final Planner planner;
  private final SplitManager splits;
  private final ArbiterManager arbiters;
  private final StatusReporter statuses;
  private final TenantSupervisor tenants;
  private final Leadership leadership;
  private final DeferredTask placementTask;

  /** The reports that only raise a position, which share one entry per round. */
  private final SortedMap<Integer, Report> routineReports = new TreeMap<>();

  private int remainingWarmUpCount = WARM_UP_COUNT;
  private boolean planInFlight;

  Leader(
      NodeContext context,
      Executor worker,
      RaftGroup group,
      ClusterState state,
      CommandQueue commands,
      Map<Connection, Integer> serverIdsByConnection) {
    this.loop = context.loop();
    this.worker = worker;
    this.group = group;
    this.state = state;
    this.commands = commands;

    SlownessPolicy slowness = new SlownessPolicy();
    liveness =
        new Liveness(
            loop, state, slowness, context.settings().get(ControllerSettings.REPAIR_DELAY));
    suspensions = new Suspensions(loop, state, commands, liveness, slowness);
    proposals = new ProposalQueue(commands, this::submitProposals);
    relayedContacts = new RelayedContacts(loop, state);
    registrations = new RegistrationGuard(state, liveness, this::handleRegister);
    planner =
        new Planner(
            state.getInitialShardCount(),
            context.settings().get(ControllerSettings.MAX_LEARNERS),
            loop.getRandom());
    arbiters = new ArbiterManager(group, state, liveness);
    splits = new SplitManager(context, worker, state, commands, liveness);
    statuses = new StatusReporter(loop, worker, state, liveness, group, splits);
    tenants =
        new TenantSupervisor(
            loop, state.getView(), rule -> commands.submitCommand(new RemoveTenantRule(rule)));
    leadership = new Leadership(group.getLeaderTerm());
    placementTask = new DeferredTask(loop, this::placeShards);
    reboots = new RebootGuard(context, group, state, commands, serverIdsByConnection);
    reboots.checkBoots();
    loop.schedule(ROUND_INTERVAL_NANOS, this::runRound);
  }

  Leadership getLeadership() {
    return leadership;
  }

  RebootGuard getRebootGuard() {
    return reboots;
  }

  /** Returns null until every running server has had the time to report. */
  @Nullable Set<Member> findRunningMembers() {
    return liveness.isWarm() ? statuses.selectRunningMembers() : null;
  }

  boolean isRolledBack() {
    return commands.isRolledBack();
  }

  void handleDisconnect(int serverId, Connection connection) {
    liveness.recordDisconnect(serverId, connection);
    registrations.handleDisconnect(connection);
    tenants.handleDisconnect(connection);
  }

  void handlePong(Connection connection) {
    registrations.handlePong(connection);
  }

  /** Handles a server's command. One that can no longer take effect does not reach the log. */
  void handleCommand(ControlMessage message, Connection connection) {
    switch (message) {
      case Report report -> handleReport(report, connection);
      case Register register -> handleRegister(register, connection);
      case Propose propose when propose.proposals().isEmpty() ->
          relayedContacts.recordContact(propose.proposer());
      case Propose propose when propose.proposals().getFirst().isDiskPosition() ->
          handleRelayedPosition(
              propose.proposer(), propose.proposals().getFirst().durablePosition().sequence());
      case Propose propose -> proposals.addRequest(propose);
      case AdvanceTime advance
          when advance.expectedMillis() == state.getView().getMetadata().reachedTimeMillis() ->
          commands.submitCommand(new Request(advance));
      case ShardAlerts alerts -> liveness.recordAlerts(alerts);
      case PeerObservation observation -> suspensions.handleObservation(observation);
      case FetchRecoveries fetch -> {
        ShardConfiguration current = state.findShard(fetch.shard());
        if (current != null) {
          connection.send(
              new RecoveriesResult(
                  current.shard(), current.recoveries(), state.getWholeHistory(current.shard())));
        }
      }
      case RaiseFloors request -> submitRequest(request, connection);
      default -> {}
    }
  }

  private void submitProposals(Propose propose) {
    List<Proposal> undecided =
        propose.proposals().stream()
            .filter(
                proposal -> canDecide(proposal) && !isRedundantFence(propose.proposer(), proposal))
            .flatMap(proposal -> liveness.filterProposal(propose.proposer(), proposal).stream())
            .flatMap(proposal -> suspensions.filterProposal(propose.proposer(), proposal).stream())
            .toList();
    if (!undecided.isEmpty()) {
      commands.submitCommand(new Request(new Propose(propose.proposer(), undecided)));
    }
  }

  void handleUsageReport(UsageReport report, Connection connection) {
    tenants.handleReport(report, connection);
  }

  /** Handles an {@link AdminMessage}, or an operator's {@link TenantMessage}. */
  void handleAdminRequest(Message request, Connection connection) {
    if (adminCommandCounts.getOrDefault(connection, 0) >= MAX_ADMIN_COMMANDS_PER_CONNECTION) {
      connection.send(
          AdminResult.ofRetry(
              "the connection has reached the limit of "
                  + MAX_ADMIN_COMMANDS_PER_CONNECTION
                  + " pending requests"));
      return;
    }
    switch (request) {
      case Bootstrap bootstrap ->
          respondAfterBarrier(
              connection,
              () ->
                  bootstrap.shardCount() == state.getInitialShardCount()
                      ? AdminResult.ofDone(
                          "the cluster is bootstrapped with shardCount="
                              + state.getInitialShardCount())
                      : AdminResult.ofRefusal(
                          "shardCount=%d does not match shardCount=%d of the existing cluster"
                              .formatted(bootstrap.shardCount(), state.getInitialShardCount())));
      case ForceRecovery _ ->
          respondAfterBarrier(
              connection,
              () ->
                  AdminResult.ofDone(
                      "the controllers have a leader at viewIndex=" + state.getView().getIndex()));
      case GetStatus _, DeclareLost _ when !liveness.isWarm() ->
          connection.send(
              AdminResult.ofRetry("the new leader is waiting for the servers' reports"));
      case GetStatus _ ->
          submitAdminCommand(new Barrier(), connection, _ -> statuses.requestStatus(connection));
      case DeclareLost lost when liveness.isAnyPartitionRunning(lost.server()) ->
          connection.send(
              AdminResult.ofRefusal(lost.server() + " is running: stop it first, or drain it"));
      case Salvage salvage
          when liveness.getAlerts().stream()
              .anyMatch(alert -> alert.advisesSalvageOf(salvage.shard())) ->
          submitAdminCommand(
              new Command.SalvageDamagedShard(salvage),
              connection,
              reply -> reply.ifPresent(connection::send));
      case DeclareLost _,
          SetDrainState _,
          ChangeRules _,
          ConfirmTime _,
          Reopen _,
          Salvage _,
          AcceptLoss _,
          ReserveEntryNumbers _,
          AwaitCursorReset _,
          ImportLoss _ ->
          submitRequest(request, connection);
      case SplitShard split -> handleSplit(split, connection);
      case RemoveController removal ->
          respondAfterBarrier(connection, () -> group.removeController(removal.controllerId()));
      case GetPrefixStatus query ->
          respondAfterBarrier(connection, () -> tenants.getStatus(query.prefix()));
      default -> connection.send(AdminResult.ofRefusal("expected a request, not a result"));
    }
  }

  private void handleSplit(SplitShard request, Connection connection) {
    AdminResult refusal = request.refusesOldClients() ? null : splits.findOldClientRefusal();
    if (refusal == null) {
      submitRequest(request, connection);
    } else {
      connection.send(refusal);
    }
  }

  private void submitRequest(Message request, Connection connection) {
    submitAdminCommand(
        new Request(request), connection, reply -> reply.ifPresent(connection::send));
  }

  private void respondAfterBarrier(Connection connection, Supplier<Message> answer) {
    submitAdminCommand(new Barrier(), connection, _ -> connection.send(answer.get()));
  }

  private void submitAdminCommand(
      Command command, Connection connection, Consumer<Optional<Message>> callback) {
    Consumer<Optional<Message>> completion =
        reply -> {
          adminCommandCounts.computeIfPresent(
              connection, (_, count) -> count > 1 ? count - 1 : null);
          callback.accept(reply);
        };
    if (commands.submitCommand(command, completion)) {
      adminCommandCounts.merge(connection, 1, Integer::sum);
    }
  }

  private boolean canDecide(Proposal proposal) {
    ShardConfiguration current = state.findShard(proposal.shard());
    return current != null
        && current.version() <= proposal.expectedVersion()
        && !RebootRules.isFrozen(state, current);
  }

  /** Only a server for which commits wait may fence a shard whose member still reports. */
  private boolean isRedundantFence(Member proposer, Proposal proposal) {
    if (proposal.kind() != Proposal.Kind.FENCE) {
      return false;
    }
    ShardConfiguration current = state.getView().getShard(proposal.shard());
    return !current.hasCopyOn(proposer.serverId())
        && (!liveness.isWarm() || current.members().stream().anyMatch(liveness::isRunning));
  }

  /**
   * Without an answer, a server that is waiting for a large view would reconnect and start over.
   */
  private void handleRegister(Register register, Connection connection) {
    connection.send(leadership);
    if (ServerRules.isAcceptable(state, register) && registrations.tryAdmit(register, connection)) {
      if (!state.getView().getMetadata().hasBootstrapId()) {
        // Only now, since a server that has a bootstrap id would show that this log is behind.
        commands.submitCommand(new Migrate(ClusterMetadata.ofMigratedCluster(loop.getRandom())));
      }
      commands.submitCommand(new Request(register), _ -> repeatIfDeferred(register, connection));
    }
  }

  /** The rules ignore a registration while its server's view is awaited. */
  private void repeatIfDeferred(Register register, Connection connection) {
    if (ServerRules.isAcceptable(state, register)) {
      reboots.runAfterView(register.serverId(), () -> handleRegister(register, connection));
    }
  }

  private void handleReport(Report report, Connection connection) {
    connection.send(leadership);
    ClusterView view = state.getView();
    // An empty delta carries the decision count, which causes no push by itself.
    connection.send(new ViewUpdate(view.getDeltaAfter(view.getIndex())));
    if (!state.isCurrent(report.sender())) {
      return;
    }
    int serverId = report.sender().serverId();
    liveness.recordReport(report, connection);
    suspensions.sendVerdicts(connection);
    registrations.recordReport(serverId, connection);
    planner.recordLoads(serverId, report.loads());
    suspensions.recordLoads(serverId, report.loads());
    splits.recordReport(report);
    if (ServerRules.isUrgent(state, report)) {
      routineReports.remove(serverId);
      commands.submitCommand(
          new Request(new Report(report.sender(), report.logPosition(), report.quarantined())),
          _ -> placementTask.request());
    } else if (ServerRules.raisesPosition(state, report)) {
      routineReports.put(
          serverId, new Report(report.sender(), report.logPosition(), report.quarantined()));
    }
  }

  /** Records the position, but not the server's liveness: it still counts as absent. */
  private void handleRelayedPosition(Member sender, long logPosition) {
    if (state.isReady(sender)) {
      boolean quarantined = state.getServerDetails(sender.serverId()).isQuarantined();
      Report report = new Report(sender, logPosition, quarantined);
      if (ServerRules.raisesPosition(state, report)) {
        routineReports.putIfAbsent(sender.serverId(), report);
      }
    }
  }

  private void runRound() {
    if (group.getLeaderTerm() != leadership.term()) {
      return;
    }
    loop.schedule(ROUND_INTERVAL_NANOS, this::runRound);
    reboots.runRound();
    suspensions.runRound();
    tenants.runRound();
    routineReports.values().forEach(report -> commands.submitCommand(new Request(report)));
    routineReports.clear();
    publishControllers();
    arbiters.updateArbiters();
    splits.runRound();
    placeShards();
    if (remainingWarmUpCount > 0 && state.getView().getShardCount() > 0) {
      remainingWarmUpCount--;
      commands.dryRunCommands(FailoverWarmUp.createCommands(state.getView()));
    }
    if (state.getView().getShardCount() > 0 && !planInFlight && liveness.isWarm()) {
      startPlanning(
          planner.prepareChanges(
              state.getView(),
              liveness::getAvailability,
              member -> liveness.isRunning(member) || relayedContacts.isRunning(member),
              suspensions.findPeersOfSoleMembers()));
    }
  }

  private void placeShards() {
    ClusterView view = state.getView();
    Supplier<List<Assignment>> placement =
        view.getShardCount() > 0 || planInFlight
            ? null
            : planner.prepareInitialPlacement(
                view, state.getExpectedServerCount(), liveness::getInitialAvailability);
    if (placement != null) {
      startPlanning(placement);
    }
  }

  private void startPlanning(Supplier<List<Assignment>> task) {
    planInFlight = true;
    worker.execute(
        () -> {
          List<Assignment> plan = task.get();
          loop.execute(() -> submitPlan(plan));
        });
  }

  private void submitPlan(List<Assignment> plan) {
    planInFlight =
        !plan.isEmpty() && commands.submitCommand(new SetTargets(plan), _ -> planInFlight = false);
  }

  /**
   * Publishes the members' addresses. While one is unknown, the published ones stay, unless every
   * known member has moved.
   */
  private void publishControllers() {
    List<ControllerStatus> members = group.getMemberStatuses();
    List<Address> published = state.getView().getControllers();
    List<Address> addresses =
        members.stream().map(ControllerStatus::address).filter(Objects::nonNull).toList();
    boolean allMoved = Collections.disjoint(addresses, published);
    List<Address> retained = addresses.size() == members.size() || allMoved ? List.of() : published;
    List<Address> distinct =
        Stream.concat(retained.stream(), addresses.stream()).distinct().toList();
    if (!distinct.equals(published)) {
      commands.submitCommand(new SetControllers(distinct));
    }
  }
}

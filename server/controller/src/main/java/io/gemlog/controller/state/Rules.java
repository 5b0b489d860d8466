package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.AdminMessage.AcceptLoss;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.AwaitCursorReset;
import io.gemlog.protocol.message.AdminMessage.ConfirmTime;
import io.gemlog.protocol.message.AdminMessage.DeclareLost;
import io.gemlog.protocol.message.AdminMessage.ImportLoss;
import io.gemlog.protocol.message.AdminMessage.Reopen;
import io.gemlog.protocol.message.AdminMessage.ReserveEntryNumbers;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.AdminMessage.SetDrainState;
import io.gemlog.protocol.message.AdminMessage.SplitShard;
import io.gemlog.protocol.message.ControlMessage.AdvanceTime;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.TenantMessage.ChangeRules;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides a command. Only the leader runs the rules, on a draft of its state, so a release may
 * change them without changing the meaning of an entry.
 */
final class Rules {
  private Rules() {}

  /** Changes {@code state}, and returns the reply if the command has one. */
  static @Nullable Message applyCommand(ClusterState state, Command command) {
    switch (command) {
      case Command.Request request -> {
        return applyRequest(state, request.message());
      }
      case Command.SalvageDamagedShard salvage -> {
        return OperatorRules.salvageShard(state, salvage.request(), /* damaged= */ true);
      }
      case Command.SetTargets plan -> setTargets(state, plan.assignments());
      case Command.SplitShards plan -> SplitRules.applyPlan(state, plan.splits());
      case Command.SetControllers controllers -> state.publishControllers(controllers.addresses());
      case Command.Migrate migration -> migrateState(state, migration.metadata());
      case Command.RecordBoots boots -> RebootRules.recordBoots(state, boots);
      case Command.SetOldClientUse set ->
          state.getServerDetails(set.serverId()).oldClientUse = set.use();
      case Command.ShowView view -> RebootRules.applyView(state, view);
      case Command.RemoveTenantRule removal -> new TenantCommands(state).removeRule(removal.rule());
      case Command.Barrier _ -> {}
    }
    return null;
  }

  private static void migrateState(ClusterState state, ClusterMetadata metadata) {
    if (!state.getView().getMetadata().hasBootstrapId()) {
      state.publishMetadata(metadata);
      // The view of release 0.1.0 has no drain states.
      state
          .getView()
          .getServers()
          .forEach(server -> OperatorRules.publishDrainState(state, server.id()));
    }
  }

  private static @Nullable Message applyRequest(ClusterState state, Message message) {
    switch (message) {
      case Register register -> ServerRules.applyRegistration(state, register);
      case AdvanceTime advance -> TimeRules.advanceTime(state, advance);
      case Report report -> ServerRules.applyReport(state, report);
      case Propose propose ->
          propose
              .proposals()
              .forEach(proposal -> ShardRules.applyProposal(state, propose.proposer(), proposal));
      default -> {
        return applyRequestWithReply(state, message);
      }
    }
    return null;
  }

  private static Message applyRequestWithReply(ClusterState state, Message message) {
    ShardConfiguration changed = findChangedShard(state, message);
    if (changed != null && RebootRules.isFrozen(state, changed)) {
      return AdminResult.ofRetry(
          "a server of shard=%d has not shown its view since the controllers rebooted: check its status"
              .formatted(changed.shard()));
    }
    return switch (message) {
      case RaiseFloors request -> ShardRules.raiseFloors(state, request);
      case SetDrainState request -> OperatorRules.setDrainState(state, request);
      case ChangeRules request ->
          state.getChangeReceipts().applyOnce(request, new TenantCommands(state)::applyCommand);
      case ConfirmTime request -> TimeRules.confirmTime(state, request);
      case DeclareLost request -> OperatorRules.declareLost(state, request.server());
      case AcceptLoss request -> OperatorRules.acceptLoss(state, request);
      case ReserveEntryNumbers request -> OperatorRules.reserveEntryNumbers(state, request);
      case AwaitCursorReset request -> OperatorRules.awaitCursorReset(state, request.awaited());
      case ImportLoss request -> OperatorRules.importLoss(state, request);
      case SplitShard request -> SplitRules.splitShard(state, request);
      case Reopen request -> OperatorRules.reopenShard(state, request);
      case Salvage request -> OperatorRules.salvageShard(state, request, /* damaged= */ false);
      default -> throw new IllegalStateException("unexpected command=" + message);
    };
  }

  /** Returns the shard whose version an operator's command would raise, or null. */
  private static @Nullable ShardConfiguration findChangedShard(
      ClusterState state, Message message) {
    return switch (message) {
      case AcceptLoss request -> state.findShard(request.shard());
      case ImportLoss request -> state.findShard(request.shard());
      case Reopen request -> state.findShard(request.shard());
      case Salvage request -> state.findShard(request.shard());
      default -> null;
    };
  }

  /** Raises each version, so that a delayed proposal cannot add a learner that has been reset. */
  private static void setTargets(ClusterState state, List<Command.Assignment> assignments) {
    ClusterView view = state.getView();
    if (view.getShardCount() == 0) {
      placeShards(state, assignments);
      return;
    }
    for (Command.Assignment assignment : assignments) {
      ShardConfiguration current = view.getShard(assignment.shard());
      if (!RebootRules.isFrozen(state, current)) {
        state.publishShard(current.withTargets(assignment.targets()));
      }
    }
  }

  /** Creates every shard, unless a target has restarted since the plan was made. */
  private static void placeShards(ClusterState state, List<Command.Assignment> assignments) {
    List<ShardConfiguration> configurations = new ArrayList<>();
    for (Command.Assignment assignment : assignments) {
      List<Member> members =
          assignment.targets().stream()
              .map(serverId -> state.getView().getServer(serverId).toMember())
              .toList();
      if (!members.stream().allMatch(state::isReady)) {
        return;
      }
      configurations.add(
          new ShardConfiguration(
              assignment.shard(), 1, 1, members, assignment.targets(), RecoveryHistory.EMPTY));
    }
    state.publishInitialShards(configurations);
  }
}

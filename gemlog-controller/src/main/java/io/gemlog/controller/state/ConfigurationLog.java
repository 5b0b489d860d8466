package io.gemlog.controller.state;

import io.gemlog.controller.raft.ReplicatedState;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.DeclareLost;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.AdminMessage.SetDrainState;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Applies committed entries to a {@link ClusterState}. An entry yields a reply per command. */
public final class ConfigurationLog implements ReplicatedState<List<Optional<Message>>> {
  private final Runnable changeListener;
  private ClusterState state = new ClusterState(0, 0);

  /** Creates an empty state machine, which runs {@code changeListener} after each change. */
  public ConfigurationLog(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  /** Returns the current state. Restoring a snapshot replaces the object. */
  public ClusterState getState() {
    return state;
  }

  @Override
  public List<Optional<Message>> applyEntry(byte[] entry) {
    List<Optional<Message>> replies = new ArrayList<>();
    if (entry.length > 0) {
      ByteReader reader = new ByteReader(entry);
      state.timestampMillis = reader.readLong();
      while (reader.hasRemaining()) {
        replies.add(Optional.ofNullable(applyCommand(Command.readFrom(reader))));
      }
      changeListener.run();
    }
    return replies;
  }

  @Override
  public byte[] encodeSnapshot() {
    return ByteWriter.encode(state::writeTo);
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    state = ClusterState.readFrom(new ByteReader(snapshot));
    changeListener.run();
  }

  private @Nullable Message applyCommand(Command command) {
    switch (command) {
      case Command.Request request -> {
        return applyRequest(request.message());
      }
      case Command.SetTargets plan -> setTargets(plan.assignments());
      case Command.SetControllers controllers -> state.publishControllers(controllers.addresses());
      case Command.Barrier _ -> {}
    }
    return null;
  }

  private @Nullable Message applyRequest(Message message) {
    switch (message) {
      case Register register -> ServerRules.applyRegistration(state, register);
      case Report report -> ServerRules.applyReport(state, report);
      case Propose propose ->
          propose
              .proposals()
              .forEach(proposal -> ShardRules.applyProposal(state, propose.proposer(), proposal));
      default -> {
        return applyRequestWithReply(message);
      }
    }
    return null;
  }

  private Message applyRequestWithReply(Message message) {
    return switch (message) {
      case RaiseFloors request -> ShardRules.raiseFloors(state, request);
      case SetDrainState request -> OperatorRules.setDrainState(state, request);
      case DeclareLost request -> OperatorRules.declareLost(state, request.server());
      case Salvage request -> OperatorRules.salvageShard(state, request);
      default -> throw new IllegalStateException("unexpected command=" + message);
    };
  }

  /** Raises each version, so that a delayed proposal cannot add a learner that has been reset. */
  private void setTargets(List<Command.Assignment> assignments) {
    ClusterView view = state.getView();
    if (view.getShardCount() == 0) {
      placeShards(assignments);
      return;
    }
    for (Command.Assignment assignment : assignments) {
      ShardConfiguration current = view.getShard(assignment.shard());
      state.publishShard(
          new ShardConfiguration(
              current.shard(),
              current.version() + 1,
              current.epoch(),
              current.members(),
              assignment.targets(),
              current.recovery()));
    }
  }

  /** Creates every shard, unless a target has restarted since the plan was made. */
  private void placeShards(List<Command.Assignment> assignments) {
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
              assignment.shard(), 1, 1, members, assignment.targets(), RecoveryPoint.NONE));
    }
    state.publishInitialShards(configurations);
  }
}

package io.gemlog.controller.state;

import static java.util.Objects.requireNonNull;

import io.gemlog.controller.level1.FrozenStateMachine;
import io.gemlog.controller.raft.ReplicatedState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Creates the entries of the configuration log, and applies committed ones to a {@link
 * ClusterState}.
 *
 * <p>An entry is a decision: the records that the leader's {@link Rules} changed. At feature level
 * 1 it is a {@link RequestEntry} instead, which a {@link FrozenStateMachine} turns into a decision
 * on every controller. Only then does applying an entry yield replies.
 */
public final class ConfigurationLog implements ReplicatedState<List<Optional<Message>>> {
  /** Follows the timestamp of a decision. No command of level 1 has this tag. */
  private static final int DECISION_TAG = 64;

  /** An entry, with the reply to each command if it is a decision. */
  public record PreparedEntry(byte[] bytes, List<Optional<Message>> replies) {}

  private final Runnable changeListener;
  private Level1DiskHistory level1Disks = new Level1DiskHistory();
  private ClusterState state = new ClusterState(0, 0);
  private @Nullable FrozenStateMachine level1;

  /** Creates an empty state machine, which runs {@code changeListener} after each change. */
  public ConfigurationLog(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  /** Returns the current state. Restoring a snapshot replaces the object. */
  public ClusterState getState() {
    return state;
  }

  /**
   * Returns whether the disk of {@code request}, which names no bootstrap id, has been used by a
   * server, and is not known to have been used in this cluster.
   */
  public boolean isForeignDisk(Register request) {
    int serverId = request.serverId();
    return request.disk().incarnation() > 0
        && (state.getView().findServer(serverId) == null
            || !(state.getServerDetails(serverId).mayOwnDisk(request.disk())
                || (level1 != null && level1Disks.containsDisk(serverId, request.disk()))));
  }

  /**
   * Returns the entry for {@code commands}, and changes nothing. No other change may be applied
   * before it, and its replies hold only once it has committed.
   */
  public PreparedEntry prepareEntry(long timestampMillis, List<Command> commands) {
    if (level1 != null && commands.stream().noneMatch(Command.SetMetadata.class::isInstance)) {
      return new PreparedEntry(RequestEntry.encodeEntry(timestampMillis, commands), List.of());
    }
    ClusterState draft = state.createDraft(timestampMillis);
    draft.getView().incrementDecisionCount();
    List<Optional<Message>> replies = new ArrayList<>();
    commands.forEach(
        command -> replies.add(Optional.ofNullable(Rules.applyCommand(draft, command))));
    if (level1 != null) {
      level1Disks.copyDisksTo(draft);
    }
    int version = draft.getView().getFeatureLevel();
    return new PreparedEntry(
        ByteWriter.encode(
            version,
            writer ->
                draft.writeDecision(
                    state,
                    writer.writeLong(timestampMillis).writeByte(DECISION_TAG).writeByte(version))),
        replies);
  }

  @Override
  public List<Optional<Message>> applyEntry(byte[] entry) {
    List<Optional<Message>> replies = List.of();
    if (entry.length <= Long.BYTES) {
      return replies;
    }
    if (entry[Long.BYTES] == DECISION_TAG) {
      ByteReader reader = new ByteReader(entry);
      reader.skipBytes(Long.BYTES + 1);
      state.applyDecision(reader.setVersion(MessageCodec.checkVersion(reader.readByte())));
      level1 = null;
    } else {
      replies = requireNonNull(level1, "a request entry needs featureLevel=1").applyEntry(entry);
      ByteReader decision = new ByteReader(level1.exportChanges());
      level1Disks.observeChange(state, () -> state.applyDecision(decision));
    }
    changeListener.run();
    return replies;
  }

  @Override
  public byte[] encodeSnapshot() {
    return level1 == null
        ? ByteWriter.encode(state::writeTo)
        : level1Disks.appendToSnapshot(level1.encodeSnapshot());
  }

  /** Lets the disk that {@code process} last wrote register after a forced recovery at level 1. */
  public void admitDiskOf(Member process) {
    level1Disks.addDisk(process.serverId(), AbsentDisk.ofIncarnation(process.incarnation()));
  }

  /** Returns the snapshot of {@code adopted}, which a forced recovery has derived from this log. */
  public byte[] encodeAdoptedSnapshot(ClusterState adopted) {
    byte[] snapshot = ByteWriter.encode(adopted::writeTo);
    return adopted.getView().getFeatureLevel() == 1
        ? level1Disks.appendToSnapshot(snapshot)
        : snapshot;
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    ByteReader reader = new ByteReader(snapshot);
    state = ClusterState.readFrom(reader);
    level1 = state.getView().getFeatureLevel() == 1 ? new FrozenStateMachine(snapshot) : null;
    level1Disks = level1 == null ? new Level1DiskHistory() : Level1DiskHistory.readFrom(reader);
    changeListener.run();
  }
}

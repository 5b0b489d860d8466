package io.gemlog.controller.state;

import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;
import static java.util.Objects.requireNonNull;

import io.gemlog.controller.level1.FrozenStateMachine;
import io.gemlog.controller.raft.ReplicatedState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Creates the entries of the configuration log, and applies committed ones to a {@link
 * ClusterState}.
 *
 * <p>An entry is a decision: the records that the leader's {@link Rules} changed. The log may begin
 * with entries of release 0.1.0, which hold requests. A {@link FrozenStateMachine} turns each into
 * a decision, up to the first entry with a {@link Command.Migrate}.
 */
public final class ConfigurationLog implements ReplicatedState {
  private static final int PLACED_SHARDS_PER_TIMEOUT = 10_000;

  /** Follows the timestamp of a decision. No command of release 0.1.0 has this tag. */
  private static final int DECISION_TAG = 64;

  /** An entry, with the reply to each command. */
  public record PreparedEntry(byte[] bytes, List<Optional<Message>> replies) {}

  private final Runnable changeListener;
  private Level1DiskHistory level1Disks = new Level1DiskHistory();
  private ClusterState state = new ClusterState(0, 0);
  private @Nullable FrozenStateMachine level1;

  /** Creates an empty state machine, which runs {@code changeListener} after each change. */
  public ConfigurationLog(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  /** The first placement is one entry with every shard, and no request waits for a leader yet. */
  @Override
  public int getTimeoutFactor() {
    return state.getView().getShardCount() > 0
        ? 1
        : 1 + state.getInitialShardCount() / PLACED_SHARDS_PER_TIMEOUT;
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
    if (level1 != null && commands.stream().noneMatch(Command.Migrate.class::isInstance)) {
      Message reply = AdminResult.ofRetry("no server has registered since the upgrade");
      return new PreparedEntry(
          new byte[0], Collections.nCopies(commands.size(), Optional.of(reply)));
    }
    ClusterState draft = state.createDraft(timestampMillis);
    draft.getView().incrementDecisionCount();
    if (level1 != null) {
      level1Disks.copyDisksTo(draft);
    }
    List<Optional<Message>> replies = new ArrayList<>();
    commands.forEach(
        command -> replies.add(Optional.ofNullable(Rules.applyCommand(draft, command))));
    return new PreparedEntry(
        ByteWriter.encode(
            PROTOCOL_VERSION,
            writer ->
                draft.writeDecision(
                    state,
                    writer
                        .writeLong(timestampMillis)
                        .writeByte(DECISION_TAG)
                        .writeByte(PROTOCOL_VERSION))),
        replies);
  }

  @Override
  public void applyEntry(byte[] entry) {
    if (entry.length <= Long.BYTES) {
      return;
    }
    if (entry[Long.BYTES] == DECISION_TAG) {
      ByteReader reader = new ByteReader(entry);
      reader.skipBytes(Long.BYTES + 1);
      state.applyDecision(reader.setVersion(MessageCodec.checkVersion(reader.readByte())));
      level1 = null;
    } else {
      requireNonNull(level1, "an entry of release 0.1.0 follows a decision").applyEntry(entry);
      ByteReader decision = new ByteReader(level1.exportChanges());
      level1Disks.observeChange(state, () -> state.applyDecision(decision));
    }
    changeListener.run();
  }

  @Override
  public byte[] encodeSnapshot() {
    return level1 == null
        ? ByteWriter.encode(state::writeTo)
        : level1Disks.appendToSnapshot(level1.encodeSnapshot());
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    ByteReader reader = new ByteReader(snapshot);
    state = ClusterState.readFrom(reader);
    level1 = reader.getVersion() == 1 ? new FrozenStateMachine(snapshot) : null;
    level1Disks = level1 == null ? new Level1DiskHistory() : Level1DiskHistory.readFrom(reader);
    changeListener.run();
  }
}

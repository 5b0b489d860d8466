package io.gemlog.controller.raft;

import static io.gemlog.protocol.Checks.checkState;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.ControllerMessage.LogEnd;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;

/**
 * A whole Raft log in memory: a snapshot and the entries after it. A group's first log is a
 * snapshot too, so bootstrap, joining and recovery all start a node from one of these.
 */
final class LogImage {
  private final long generation;
  private final List<LogEntry> entries;
  private SnapshotChunk snapshot;
  private RaftGroupMembersView members;
  private List<ArbiterId> arbiters;

  private LogImage(long generation, SnapshotChunk snapshot, List<LogEntry> entries) {
    this.generation = generation;
    this.snapshot = snapshot;
    this.entries = entries;
    replayMembership();
  }

  /** Returns the first log of a new group. */
  static LogImage createInitial(long generation, List<ControllerId> voters, byte[] state) {
    List<RaftEndpoint> members = voters.stream().<RaftEndpoint>map(Endpoint::new).toList();
    return new LogImage(
        generation,
        LogCodec.createSnapshot(
            1,
            1,
            LogCodec.createMembers(0, members, members),
            new SnapshotContents(state, List.of())),
        new ArrayList<>());
  }

  LogEnd getEnd() {
    BaseLogEntry last = entries.isEmpty() ? snapshot : entries.getLast();
    return new LogEnd(generation, last.getTerm(), last.getIndex());
  }

  /** Returns the members as of the last entry, committed or not. */
  RaftGroupMembersView getMembers() {
    return members;
  }

  /** Returns the arbiters as of the last entry, committed or not. */
  List<ArbiterId> getArbiters() {
    return arbiters;
  }

  /** Returns the last index that is in the snapshot or has an earlier term than {@code term}. */
  long getLastIndexBefore(int term) {
    return snapshot.getIndex() + entries.stream().filter(entry -> entry.getTerm() < term).count();
  }

  void appendEntry(LogEntry entry) {
    checkState(
        entry.getIndex() == getEnd().index() + 1,
        "index=%d does not follow %s",
        entry.getIndex(),
        getEnd());
    entries.add(entry);
    updateMembership(entry);
  }

  void truncateFrom(long index) {
    entries.removeIf(entry -> entry.getIndex() >= index);
    replayMembership();
  }

  /** Replaces the snapshot, and keeps the later entries only if they continue it. */
  void installSnapshot(SnapshotChunk next) {
    boolean continues =
        entries.stream()
            .anyMatch(
                entry -> entry.getIndex() == next.getIndex() && entry.getTerm() == next.getTerm());
    entries.removeIf(entry -> !continues || entry.getIndex() <= next.getIndex());
    snapshot = next;
    replayMembership();
  }

  private void replayMembership() {
    members = snapshot.getGroupMembersView();
    arbiters = ((SnapshotContents) snapshot.getOperation()).arbiters();
    entries.forEach(this::updateMembership);
  }

  private void updateMembership(LogEntry entry) {
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
      members =
          LogCodec.createMembers(entry.getIndex(), change.getMembers(), change.getVotingMembers());
    } else if (entry.getOperation() instanceof ArbiterChange change) {
      arbiters = change.arbiters();
    }
  }

  /** Returns the state in the snapshot, all of which is committed. */
  byte[] getSnapshotState() {
    return ((SnapshotContents) snapshot.getOperation()).state();
  }

  /** Brings {@code state} to the end of the log, past the commit point. */
  void replayInto(ReplicatedState state) {
    state.restoreSnapshot(getSnapshotState());
    for (LogEntry entry : entries) {
      if (entry.getOperation() instanceof byte[] operation) {
        state.applyEntry(operation);
      }
    }
  }

  /** Returns the state from which a node starts, having voted for itself in {@code term}. */
  RestoredRaftState toRestoredState(Endpoint self, int term) {
    RaftGroupMembersView initial = snapshot.getGroupMembersView();
    return new RestoredRaftState(
        LogCodec.MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(self)
            .setVoting(initial.getVotingMembers().contains(self))
            .build(),
        // MicroRaft never adds an initial member again, but a removed learner may return.
        LogCodec.createMembers(0, initial.getVotingMembers(), initial.getVotingMembers()),
        LogCodec.MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(term)
            .setVotedFor(self)
            .build(),
        LogCodec.MODELS
            .createSnapshotEntryBuilder()
            .setIndex(snapshot.getIndex())
            .setTerm(snapshot.getTerm())
            .setGroupMembersView(initial)
            .setSnapshotChunks(List.of(snapshot))
            .build(),
        List.copyOf(entries));
  }

  void writeTo(ByteWriter writer) {
    LogCodec.writeSnapshot(snapshot, writer.writeVarLong(generation));
    writer.writeList(entries, LogCodec::writeEntry);
  }

  static LogImage readFrom(ByteReader reader) {
    return new LogImage(
        reader.readVarLong(), LogCodec.readSnapshot(reader), reader.readList(LogCodec::readEntry));
  }
}

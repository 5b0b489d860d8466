package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import java.util.Collection;

/** Encodes the parts of a Raft log, for the disk and the network. A snapshot has one chunk. */
final class LogCodec {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  private enum EntryType {
    OPERATION,
    MEMBERSHIP_CHANGE,
    ARBITER_CHANGE
  }

  private LogCodec() {}

  static void writeEndpoint(RaftEndpoint endpoint, ByteWriter writer) {
    Endpoint.toController(endpoint).writeTo(writer);
  }

  static RaftEndpoint readEndpoint(ByteReader reader) {
    return new Endpoint(ControllerId.readFrom(reader));
  }

  static void writeEntry(LogEntry entry, ByteWriter writer) {
    writer.writeVarLong(entry.getIndex()).writeVarLong(entry.getTerm());
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
      writer
          .writeEnum(EntryType.MEMBERSHIP_CHANGE)
          .writeList(change.getMembers(), LogCodec::writeEndpoint);
      writer.writeList(change.getVotingMembers(), LogCodec::writeEndpoint);
      writeEndpoint(change.getEndpoint(), writer);
      writer.writeString(change.getMode().name());
    } else if (entry.getOperation() instanceof ArbiterChange change) {
      writer.writeEnum(EntryType.ARBITER_CHANGE).writeList(change.arbiters(), ArbiterId::writeTo);
    } else {
      writer.writeEnum(EntryType.OPERATION).writeBytes((byte[]) entry.getOperation());
    }
  }

  static LogEntry readEntry(ByteReader reader) {
    return MODELS
        .createLogEntryBuilder()
        .setIndex(reader.readVarLong())
        .setTerm(reader.readVarInt())
        .setOperation(
            switch (reader.readEnum(EntryType.values())) {
              case OPERATION -> reader.readBytes();
              case MEMBERSHIP_CHANGE -> readMembershipChange(reader);
              case ARBITER_CHANGE -> new ArbiterChange(reader.readList(ArbiterId::readFrom));
            })
        .build();
  }

  private static UpdateRaftGroupMembersOp readMembershipChange(ByteReader reader) {
    return MODELS
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(reader.readList(LogCodec::readEndpoint))
        .setVotingMembers(reader.readList(LogCodec::readEndpoint))
        .setEndpoint(readEndpoint(reader))
        .setMode(MembershipChangeMode.valueOf(reader.readString()))
        .build();
  }

  static RaftGroupMembersView createMembers(
      long logIndex, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
    return MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(logIndex)
        .setMembers(members)
        .setVotingMembers(voters)
        .build();
  }

  static void writeMembers(RaftGroupMembersView members, ByteWriter writer) {
    writer
        .writeVarLong(members.getLogIndex())
        .writeList(members.getMembers(), LogCodec::writeEndpoint);
    writer.writeList(members.getVotingMembers(), LogCodec::writeEndpoint);
  }

  static RaftGroupMembersView readMembers(ByteReader reader) {
    return createMembers(
        reader.readVarLong(),
        reader.readList(LogCodec::readEndpoint),
        reader.readList(LogCodec::readEndpoint));
  }

  static SnapshotChunk createSnapshot(
      long index, int term, RaftGroupMembersView members, SnapshotContents contents) {
    return MODELS
        .createSnapshotChunkBuilder()
        .setIndex(index)
        .setTerm(term)
        .setGroupMembersView(members)
        .setOperation(contents)
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .build();
  }

  static void writeSnapshot(SnapshotChunk snapshot, ByteWriter writer) {
    writer.writeVarLong(snapshot.getIndex()).writeVarLong(snapshot.getTerm());
    writeMembers(snapshot.getGroupMembersView(), writer);
    ((SnapshotContents) snapshot.getOperation()).writeTo(writer);
  }

  static SnapshotChunk readSnapshot(ByteReader reader) {
    return createSnapshot(
        reader.readVarLong(),
        reader.readVarInt(),
        readMembers(reader),
        SnapshotContents.readFrom(reader));
  }
}

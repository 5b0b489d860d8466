package io.gemlog.controller.raft;

import static io.gemlog.controller.raft.LogCodec.MODELS;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;

/**
 * Encodes MicroRaft's messages, except for leadership transfer, which controllers never request.
 */
final class RaftMessageCodec {
  private enum Type {
    APPEND,
    APPEND_SUCCESS,
    APPEND_FAILURE,
    SNAPSHOT,
    SNAPSHOT_REQUEST,
    PRE_VOTE,
    PRE_VOTE_RESULT,
    VOTE,
    VOTE_RESULT
  }

  private static final int MAX_APPEND_BYTES = 4 << 20;

  private RaftMessageCodec() {}

  static void writeMessage(RaftMessage message, ByteWriter writer) {
    LogCodec.writeEndpoint(message.getSender(), writer);
    writer.writeVarLong(message.getTerm());
    switch (message) {
      case AppendEntriesRequest append ->
          writer
              .writeEnum(Type.APPEND)
              .writeVarLong(append.getPreviousLogTerm())
              .writeVarLong(append.getPreviousLogIndex())
              .writeVarLong(append.getCommitIndex())
              .writeList(limitEntries(append.getLogEntries()), LogCodec::writeEntry)
              .writeVarLong(append.getFlowControlSequenceNumber());
      case AppendEntriesSuccessResponse success ->
          writer
              .writeEnum(Type.APPEND_SUCCESS)
              .writeVarLong(success.getLastLogIndex())
              .writeVarLong(success.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse failure ->
          writer
              .writeEnum(Type.APPEND_FAILURE)
              .writeVarLong(failure.getExpectedNextIndex())
              .writeVarLong(failure.getFlowControlSequenceNumber());
      case InstallSnapshotRequest snapshot -> {
        writer
            .writeEnum(Type.SNAPSHOT)
            .writeBoolean(snapshot.isSenderLeader())
            .writeVarLong(snapshot.getSnapshotTerm())
            .writeVarLong(snapshot.getSnapshotIndex())
            .writeNullable(snapshot.getSnapshotChunk(), LogCodec::writeSnapshot)
            .writeList(snapshot.getSnapshottedMembers(), LogCodec::writeEndpoint)
            .writeVarLong(snapshot.getFlowControlSequenceNumber());
        LogCodec.writeMembers(snapshot.getGroupMembersView(), writer);
      }
      case InstallSnapshotResponse request ->
          writer
              .writeEnum(Type.SNAPSHOT_REQUEST)
              .writeVarLong(request.getSnapshotIndex())
              .writeVarLong(request.getFlowControlSequenceNumber());
      case PreVoteRequest vote ->
          writer
              .writeEnum(Type.PRE_VOTE)
              .writeVarLong(vote.getLastLogTerm())
              .writeVarLong(vote.getLastLogIndex());
      case PreVoteResponse result ->
          writer.writeEnum(Type.PRE_VOTE_RESULT).writeBoolean(result.isGranted());
      case VoteRequest vote ->
          writer
              .writeEnum(Type.VOTE)
              .writeVarLong(vote.getLastLogTerm())
              .writeVarLong(vote.getLastLogIndex())
              .writeBoolean(vote.isSticky());
      case VoteResponse result ->
          writer.writeEnum(Type.VOTE_RESULT).writeBoolean(result.isGranted());
      default -> throw new IllegalStateException("unexpected Raft message=" + message);
    }
  }

  /**
   * MicroRaft limits only the number of entries, whose bytes may exceed a frame. The follower
   * acknowledges the prefix that it receives, and is then sent the rest.
   */
  private static List<LogEntry> limitEntries(List<LogEntry> entries) {
    long totalBytes = 0;
    for (int index = 0; index < entries.size(); index++) {
      totalBytes += entries.get(index).getOperation() instanceof byte[] bytes ? bytes.length : 0;
      if (totalBytes > MAX_APPEND_BYTES && index > 0) {
        return entries.subList(0, index);
      }
    }
    return entries;
  }

  /** Reads a message. Query sequence numbers stay 0, since reads pass through the log. */
  static RaftMessage readMessage(Object groupId, ByteReader reader) {
    RaftEndpoint sender = LogCodec.readEndpoint(reader);
    int term = reader.readVarInt();
    return switch (reader.readEnum(Type.values())) {
      case APPEND ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(reader.readVarInt())
              .setPreviousLogIndex(reader.readVarLong())
              .setCommitIndex(reader.readVarLong())
              .setLogEntries(reader.readList(LogCodec::readEntry))
              .setFlowControlSequenceNumber(reader.readVarLong())
              .build();
      case APPEND_SUCCESS ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .build();
      case APPEND_FAILURE ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .build();
      case SNAPSHOT ->
          MODELS
              .createInstallSnapshotRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setSenderLeader(reader.readBoolean())
              .setSnapshotTerm(reader.readVarInt())
              .setSnapshotIndex(reader.readVarLong())
              .setTotalSnapshotChunkCount(1)
              .setSnapshotChunk(reader.readNullable(LogCodec::readSnapshot))
              .setSnapshottedMembers(reader.readList(LogCodec::readEndpoint))
              .setFlowControlSequenceNumber(reader.readVarLong())
              .setGroupMembersView(LogCodec.readMembers(reader))
              .build();
      case SNAPSHOT_REQUEST ->
          MODELS
              .createInstallSnapshotResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .build();
      case PRE_VOTE ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(reader.readVarInt())
              .setLastLogIndex(reader.readVarLong())
              .build();
      case PRE_VOTE_RESULT ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
      case VOTE ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(reader.readVarInt())
              .setLastLogIndex(reader.readVarLong())
              .setSticky(reader.readBoolean())
              .build();
      case VOTE_RESULT ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
    };
  }
}

package io.gemlog.storage.wal;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.storage.state.ServerState;
import io.gemlog.storage.state.ShardState;

/** The kinds of entries in a batch of the write-ahead log. The order is part of the format. */
public enum WalEntryType {
  RECORD,
  COMMIT,
  TRUNCATE,
  BEGIN_TRANSFER,
  TRANSFER_PAGE,
  DROP_SHARD,
  INCARNATION,
  CLEAN_SHUTDOWN,
  SWAP_LOGS,
  BRANCH,
  VIEW_FRAME,
  SPLIT;

  private static final WalEntryType[] TYPES = values();

  /** Applies the next entry of a batch to {@code state}. */
  static void replayEntry(ByteReader reader, ServerState state) {
    switch (reader.readEnum(TYPES)) {
      case RECORD -> readShard(reader, state).appendRecord(ShardRecord.readFrom(reader));
      case COMMIT -> {
        ShardState shard = readShard(reader, state);
        for (long sequence = reader.readVarLong(); shard.getCommitSequence() < sequence; ) {
          shard.applyRecord(shard.commitNextRecord());
        }
      }
      case TRUNCATE -> readShard(reader, state).truncateAfter(reader.readVarLong());
      case BEGIN_TRANSFER -> readShard(reader, state).beginTransfer(ShardSnapshot.readFrom(reader));
      case TRANSFER_PAGE -> readShard(reader, state).addTransferPage(ChangePage.readFrom(reader));
      case DROP_SHARD -> state.dropShard(reader.readVarInt());
      case INCARNATION -> state.beginIncarnation(reader.readVarLong());
      case CLEAN_SHUTDOWN -> state.markCleanShutdown();
      case SWAP_LOGS -> readShard(reader, state).swapLogs(readShard(reader, state));
      case SPLIT -> state.applySplits(SplitEntry.readFrom(reader));
      case BRANCH -> state.branches.readEntry(reader);
      case VIEW_FRAME -> state.viewFrames.readEntry(reader);
    }
  }

  private static ShardState readShard(ByteReader reader, ServerState state) {
    return state.openShard(reader.readVarInt());
  }
}

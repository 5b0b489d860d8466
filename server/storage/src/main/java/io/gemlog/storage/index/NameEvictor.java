package io.gemlog.storage.index;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.state.ServerState;
import io.gemlog.storage.state.ShardLogs;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;

/**
 * Moves the names of deleted logs from the heap to {@link DeletedNames}. A checkpoint puts them
 * into the index files, the next merge of those writes their pages, and their slots are then freed
 * in slices. Owned by the loop.
 */
public final class NameEvictor {
  /** Below 2% of the other names then cost a read. */
  private static final int MAX_FILTER_BITS_PER_NAME = 10;

  private static final int SLICE_LOGS = 1024;
  private static final long NO_POSITION = Long.MAX_VALUE;

  private record Evictions(ShardLogs logs, ByteReader rows) {}

  private final EventLoop loop;
  private final ServerState state;
  private final Deque<Evictions> pendingEvictions = new ArrayDeque<>();

  /** An eviction waits for a checkpoint beyond this position of the write-ahead log. */
  private long awaitedPosition = NO_POSITION;

  public NameEvictor(EventLoop loop, ServerState state) {
    this.loop = loop;
    this.state = state;
  }

  /** Returns whether it has begun an eviction, which needs a checkpoint after {@code latest}. */
  public boolean tryBeginEviction(Checkpoint latest) {
    if (awaitedPosition != NO_POSITION
        || !pendingEvictions.isEmpty()
        || !state.logMemory.hasExcessDeletedNames()) {
      return false;
    }
    awaitedPosition = latest.image().disk().logPosition();
    return true;
  }

  /** Returns whether a merge of the index files of {@code checkpoint} is to evict names. */
  boolean isEvictionDue(Checkpoint checkpoint) {
    return checkpoint.image().disk().logPosition() > awaitedPosition;
  }

  /** Returns the size of the next filters, at which all of them fit their share of the heap. */
  int getFilterBitsPerName(Checkpoint checkpoint) {
    long nameCount = state.logMemory.getDeletedLogCount() + 1;
    for (IndexFile file : checkpoint.indexFiles()) {
      nameCount += file.deletedNames().values().stream().mapToLong(DeletedNames::nameCount).sum();
    }
    return Math.clamp(
        state.logMemory.getMaxFilterBytes() * Byte.SIZE / nameCount, 0, MAX_FILTER_BITS_PER_NAME);
  }

  /**
   * Must run as soon as the durable checkpoint has the {@code output} of a merge, since its inputs
   * are then deleted.
   *
   * @param evictedRows by replica id
   * @param wasDue the result of {@link #isEvictionDue} when the merge began
   */
  void installPages(IndexFile output, Map<Long, ByteWriter> evictedRows, boolean wasDue) {
    state.pinUncommittedStates(output.deletedNames().keySet());
    for (ShardLogs logs : state.listLogsOfEachReplicaId()) {
      logs.setDeletedNames(output.deletedNames().get(logs.replicaId));
      ByteWriter rows = evictedRows.get(logs.replicaId);
      if (rows != null && rows.getSize() > 0) {
        pendingEvictions.add(
            new Evictions(logs, new ByteReader(rows.getArray(), 0, rows.getSize())));
      }
    }
    if (wasDue) {
      awaitedPosition = NO_POSITION;
      freeSlice();
    }
  }

  void reportUnreadableNames(String fileName) {
    state.logMemory.reportUnreadableNames(fileName);
  }

  private void freeSlice() {
    for (int count = 0; count < SLICE_LOGS && !pendingEvictions.isEmpty(); count++) {
      Evictions first = pendingEvictions.getFirst();
      first.logs.evictLog(IndexUpdate.readFrom(first.rows));
      if (!first.rows.hasRemaining()) {
        pendingEvictions.removeFirst();
      }
    }
    if (!pendingEvictions.isEmpty()) {
      loop.schedule(0, this::freeSlice);
    }
  }
}

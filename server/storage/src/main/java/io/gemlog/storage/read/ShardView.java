package io.gemlog.storage.read;

import static io.gemlog.storage.run.RunCursor.Options.NO_SCAN;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.storage.ChunkId;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.HashRangeCursor;
import io.gemlog.storage.change.MergingCursor;
import io.gemlog.storage.memtable.BufferCursor;
import io.gemlog.storage.memtable.ChangeBuffer;
import io.gemlog.storage.run.BlockBuffers;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.DirectoryCache;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunCursor;
import io.gemlog.storage.run.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The stored changes of one replica at one instant. Its queries run on a worker.
 *
 * @param range the names of the shard. The buffers and runs may also have those of its siblings
 * @param buffers the changes in memory, newest first; the runs repeat those that are flushed
 * @param runs oldest first
 */
public record ShardView(
    long replicaId,
    HashRange range,
    List<ChangeBuffer.Snapshot> buffers,
    List<Run> runs,
    Set<ChunkId> repairedChunks,
    DirectoryCache directories) {
  /** What the cursors of a scan read ahead together. */
  private static final int SCAN_READ_BYTES = 2 << 20;

  private record SequenceRange(long after, long through) {
    boolean overlaps(long minSequence, long maxSequence) {
      return maxSequence > after && minSequence <= through;
    }
  }

  /** Returns the changes that no run holds yet, newest first. */
  public List<ChangeBuffer.Snapshot> getUnflushedBuffers() {
    return buffers.stream().filter(buffer -> !buffer.flushed()).toList();
  }

  public RunCursor.Options createSeekOptions(BlockBuffers blockBuffers) {
    return createSeekOptions(blockBuffers, _ -> true);
  }

  RunCursor.Options createSeekOptions(BlockBuffers blockBuffers, Predicate<Summary> filter) {
    return new RunCursor.Options(repairedChunks, filter, blockBuffers, NO_SCAN, directories);
  }

  /** Returns a cursor that yields at least the changes of one log through {@code lastSequence}. */
  public ChangeCursor openLogCursor(LogName name, long lastSequence, BlockBuffers blockBuffers) {
    return mergeSources(
        new SequenceRange(0, lastSequence),
        hash -> hash == name.getHash(),
        new ChangeKey(name, lastSequence),
        blockBuffers,
        NO_SCAN);
  }

  /** Returns a cursor that yields at least the changes of the logs between two names. */
  public ChangeCursor openSeekCursor(LogName firstName, LogName lastName) {
    return openCursorFrom(
        firstName,
        new ChangeKey(lastName, Long.MAX_VALUE),
        new SequenceRange(0, Long.MAX_VALUE),
        new BlockBuffers(),
        NO_SCAN);
  }

  /** Returns a view whose cursors skip {@code chunks}, as if they had been repaired. */
  public ShardView skipChunks(Set<ChunkId> chunks) {
    return new ShardView(replicaId, range, buffers, runs, chunks, directories);
  }

  /** Returns a view whose cursors also yield the changes of the shard's siblings. */
  public ShardView includeSiblings() {
    return new ShardView(replicaId, HashRange.ALL, buffers, runs, repairedChunks, directories);
  }

  public ChangeCursor openFullCursor() {
    return openCursorFrom(
        /* firstName= */ null,
        /* throughKey= */ null,
        new SequenceRange(0, Long.MAX_VALUE),
        new BlockBuffers(),
        Math.ceilDiv(SCAN_READ_BYTES, Math.max(1, runs.size())));
  }

  /**
   * Returns a cursor that yields at least the changes after {@code afterSequence} whose routing
   * hash is in {@code [startHash, endHash)}.
   */
  public ChangeCursor openChangeCursor(long startHash, long endHash, long afterSequence) {
    return mergeSources(
        new SequenceRange(afterSequence, Long.MAX_VALUE),
        hash -> hash >>> Integer.SIZE >= startHash && hash >>> Integer.SIZE < endHash,
        /* throughKey= */ null,
        new BlockBuffers(),
        NO_SCAN);
  }

  ChangeScan openScan(ChangeRange changes, ChangeScan.Buffers scanBuffers) {
    ChangeKey afterKey = changes.afterKey();
    ChangeKey throughKey = changes.throughKey();
    int runCount =
        (int) runs.stream().filter(run -> run.footer().findSection(replicaId) != null).count();
    ChangeCursor cursor =
        openCursorFrom(
            afterKey == null ? null : afterKey.name(),
            throughKey,
            new SequenceRange(changes.afterSequence(), changes.throughSequence()),
            scanBuffers.blocks(),
            Math.ceilDiv(SCAN_READ_BYTES, Math.max(1, runCount)));
    return new ChangeScan(cursor, changes, scanBuffers);
  }

  /** Returns the first {@code maxNames} names with {@code prefix}, including deleted logs. */
  public List<LogName> listNames(String prefix, @Nullable LogName afterName, int maxNames)
      throws DamagedChunkException {
    ChangeCursor cursor =
        openCursorFrom(
            afterName,
            /* throughKey= */ null,
            new SequenceRange(0, Long.MAX_VALUE),
            new BlockBuffers(),
            NO_SCAN);
    List<LogName> names = new ArrayList<>();
    for (LogName name = afterName; names.size() < maxNames; ) {
      LogName previous = name;
      EncodedChange change =
          cursor.seek(key -> previous != null && key.name().compareTo(previous) <= 0);
      if (change == null) {
        break;
      }
      name = change.key().name();
      if (!name.isSlot() && name.toString().startsWith(prefix)) {
        names.add(name);
      }
    }
    return names;
  }

  private ChangeCursor openCursorFrom(
      @Nullable LogName firstName,
      @Nullable ChangeKey throughKey,
      SequenceRange sequences,
      BlockBuffers blockBuffers,
      int scanReadBytes) {
    long minHash = firstName == null ? 0 : firstName.getHash();
    long maxHash = throughKey == null ? -1L : throughKey.name().getHash();
    LongPredicate hashFilter =
        hash ->
            Long.compareUnsigned(hash, minHash) >= 0 && Long.compareUnsigned(hash, maxHash) <= 0;
    return mergeSources(sequences, hashFilter, throughKey, blockBuffers, scanReadBytes);
  }

  /** Returns a cursor that yields at least the changes which match the arguments. */
  private ChangeCursor mergeSources(
      SequenceRange sequences,
      LongPredicate hashFilter,
      @Nullable ChangeKey throughKey,
      BlockBuffers blockBuffers,
      int scanReadBytes) {
    List<ChangeCursor> cursors = new ArrayList<>();
    for (ChangeBuffer.Snapshot buffer : getUnflushedBuffers()) {
      if (sequences.overlaps(buffer.minSequence(), buffer.maxSequence())) {
        cursors.add(
            new BufferCursor(
                buffer,
                hash -> range.containsHash(hash >>> Integer.SIZE) && hashFilter.test(hash)));
      }
    }
    Predicate<Summary> filter =
        summary -> sequences.overlaps(summary.minSequence(), summary.maxSequence());
    RunCursor.Options options =
        new RunCursor.Options(repairedChunks, filter, blockBuffers, scanReadBytes);
    cursors.addAll(RunCursor.openCursors(runs.reversed(), replicaId, options));
    return mergeCursors(cursors, throughKey);
  }

  /** Returns the shard's changes in {@code cursors}. It may omit those after {@code throughKey}. */
  ChangeCursor mergeCursors(List<ChangeCursor> cursors, @Nullable ChangeKey throughKey) {
    ChangeCursor merged =
        new MergingCursor(
            cursors,
            damage ->
                damage.getMinRoutingHash() >= range.end()
                    || (throughKey != null && damage.startsAfter(throughKey)));
    return range.equals(HashRange.ALL) ? merged : new HashRangeCursor(merged, range);
  }
}

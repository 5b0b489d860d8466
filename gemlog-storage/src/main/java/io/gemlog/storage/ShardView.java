package io.gemlog.storage;

import static io.gemlog.storage.RunCursor.Options.NO_SCAN;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The stored changes of one replica at one instant. Its queries run on a worker.
 *
 * @param buffers the unflushed changes, newest first
 * @param runs oldest first
 */
record ShardView(
    long replicaId,
    List<ChangeBuffer.Snapshot> buffers,
    List<Run> runs,
    Set<Chunk.Id> repairedChunks) {
  /** What the cursors of a scan read ahead together. */
  private static final int SCAN_READ_BYTES = 2 << 20;

  private record SequenceRange(long after, long through) {
    boolean overlaps(long minSequence, long maxSequence) {
      return maxSequence > after && minSequence <= through;
    }
  }

  /**
   * Returns the requested entries, or null if one is missing.
   *
   * @param lastSequence the sequence of the log's last change
   */
  @Nullable List<Entry> readEntries(
      EntryRequest request, long lastSequence, BlockBuffers blockBuffers)
      throws DamagedChunkException {
    long hash = request.name().getHash();
    LongPredicate isOfLog = other -> other == hash;
    SequenceRange sequences = new SequenceRange(0, lastSequence);
    List<ChangeCursor> cursors =
        openCursors(
            sequences,
            buffer -> BufferCursor.openOptimistic(buffer, isOfLog),
            blockBuffers,
            NO_SCAN);
    List<Entry> entries = readInAgeOrder(request, cursors);
    if (entries != null) {
      return entries;
    }
    // A repair, or a merge that left out a damaged run, puts old changes in a newer source.
    // A repair or a hash collision can also make an optimistic cursor miss an entry.
    EntryCollector collector = new EntryCollector(request);
    collector.addChanges(
        new MergingCursor(
            openCursors(
                sequences,
                buffer -> BufferCursor.openSorted(buffer, isOfLog),
                blockBuffers,
                NO_SCAN)));
    return collector.getEntries();
  }

  /**
   * Assumes that later entries are in newer sources: finds the source of the first entry, and then
   * reads one source after the other, for as long as entries are missing.
   */
  private static @Nullable List<Entry> readInAgeOrder(
      EntryRequest request, List<ChangeCursor> newestFirst) throws DamagedChunkException {
    // The summaries in memory avoid a read of the runs that are newer than one with later entries.
    int index = newestFirst.size() - 1;
    while (index > 0
        && !(newestFirst.get(index) instanceof RunCursor run && run.hasSummaryFrom(request))) {
      index--;
    }
    while (index < newestFirst.size() - 1 && !startsWithRequest(newestFirst.get(index), request)) {
      index++;
    }
    EntryCollector collector = new EntryCollector(request);
    for (; index >= 0 && collector.getEntries() == null; index--) {
      if (newestFirst.get(index) instanceof RunCursor run) {
        run.readAheadFor(request);
      }
      collector.addChanges(newestFirst.get(index));
    }
    return collector.getEntries();
  }

  private static boolean startsWithRequest(ChangeCursor cursor, EntryRequest request)
      throws DamagedChunkException {
    EncodedChange change = cursor.seek(request::isBefore);
    return change != null
        && change.key().name().equals(request.name())
        && change.containsEntry(request.fromEntryNumber());
  }

  ChangeScan openScan(ChangeRange range, ChangeScan.Buffers scanBuffers) {
    ChangeKey afterKey = range.afterKey();
    int runCount = (int) runs.stream().filter(run -> run.sections().containsKey(replicaId)).count();
    ChangeCursor cursor =
        openCursorFrom(
            afterKey == null ? null : afterKey.name(),
            new SequenceRange(range.afterSequence(), range.throughSequence()),
            scanBuffers.blocks(),
            Math.ceilDiv(SCAN_READ_BYTES, Math.max(1, runCount)));
    return new ChangeScan(cursor, range, scanBuffers);
  }

  /** Returns the first {@code maxNames} names with {@code prefix}, including deleted logs. */
  List<LogName> listNames(String prefix, @Nullable LogName afterName, int maxNames)
      throws DamagedChunkException {
    ChangeCursor cursor =
        openCursorFrom(
            afterName, new SequenceRange(0, Long.MAX_VALUE), new BlockBuffers(), NO_SCAN);
    List<LogName> names = new ArrayList<>();
    for (LogName name = afterName; names.size() < maxNames; ) {
      LogName previous = name;
      EncodedChange change =
          cursor.seek(key -> previous != null && key.name().compareTo(previous) <= 0);
      if (change == null) {
        break;
      }
      name = change.key().name();
      if (name.toString().startsWith(prefix)) {
        names.add(name);
      }
    }
    return names;
  }

  private ChangeCursor openCursorFrom(
      @Nullable LogName firstName,
      SequenceRange sequences,
      BlockBuffers blockBuffers,
      int scanReadBytes) {
    long minHash = firstName == null ? 0 : firstName.getHash();
    LongPredicate hashFilter = hash -> Long.compareUnsigned(hash, minHash) >= 0;
    return new MergingCursor(
        openCursors(
            sequences,
            buffer -> BufferCursor.openSorted(buffer, hashFilter),
            blockBuffers,
            scanReadBytes));
  }

  /** Returns cursors, newest first, that yield at least the changes which match the arguments. */
  private List<ChangeCursor> openCursors(
      SequenceRange sequences,
      Function<ChangeBuffer.Snapshot, BufferCursor> openBuffer,
      BlockBuffers blockBuffers,
      int scanReadBytes) {
    List<ChangeCursor> cursors = new ArrayList<>();
    for (ChangeBuffer.Snapshot buffer : buffers) {
      if (sequences.overlaps(buffer.minSequence(), buffer.maxSequence())) {
        cursors.add(openBuffer.apply(buffer));
      }
    }
    Predicate<Summary> filter =
        summary -> sequences.overlaps(summary.minSequence(), summary.maxSequence());
    RunCursor.Options options =
        new RunCursor.Options(repairedChunks, filter, blockBuffers, scanReadBytes);
    cursors.addAll(RunCursor.openCursors(runs.reversed(), replicaId, options));
    return cursors;
  }
}

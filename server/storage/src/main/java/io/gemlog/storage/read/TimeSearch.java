package io.gemlog.storage.read;

import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogName;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.EntryRequest;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.memtable.ChangeBuffer;
import io.gemlog.storage.memtable.ChangeTable;
import io.gemlog.storage.run.BlockBuffers;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunCursor;
import io.gemlog.storage.run.Summary;
import io.gemlog.storage.run.SummaryList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first entry of a log whose timestamp is at or after a time. It skips every page of a
 * buffer, chunk and block whose highest timestamp is lower, so it is exact also if timestamps fall,
 * as old and imported ones may. Runs on a worker. See journal/reads-by-time.md.
 */
final class TimeSearch {
  /**
   * A search that passes this much of a run without timestamps in its summaries has it rewritten.
   */
  private static final long MAX_SCANNED_BYTES = 256 << 10;

  /** What the scan of a change costs beyond its body. */
  private static final int CHANGE_OVERHEAD_BYTES = 16;

  private final ShardView view;
  private final EntryRequest request;
  private final long timestampMillis;
  private final BlockBuffers blockBuffers;

  /** The lowest matching entry so far, or the number after the request. */
  private long foundEntryNumber;

  /** No change with a higher sequence can improve {@link #foundEntryNumber}. */
  private long maxSequence;

  /** Searches {@code entries} of a log whose last change has {@code lastSequence}. */
  TimeSearch(
      ShardView view,
      LogName name,
      EntryRange entries,
      long lastSequence,
      long timestampMillis,
      BlockBuffers blockBuffers) {
    this.view = view;
    this.request = new EntryRequest(name, entries.firstEntryNumber(), entries.lastEntryNumber(), 1);
    this.timestampMillis = timestampMillis;
    this.blockBuffers = blockBuffers;
    this.foundEntryNumber = entries.lastEntryNumber() + 1;
    this.maxSequence = lastSequence;
  }

  /** Returns the number of the entry, or the number after all of them if there is none. */
  long findEntryNumber() throws DamagedChunkException {
    view.getUnflushedBuffers().reversed().forEach(this::searchBuffer);
    // A repair, or a merge that left out a run, puts old changes in a newer source.
    for (Run run : view.runs()) {
      Run.Section section =
          run.footer().findSection(view.replicaId(), request.name().getHash(), maxSequence);
      if (section != null && foundEntryNumber > request.fromEntryNumber()) {
        searchSection(run, section);
        blockBuffers.releaseArrays();
      }
    }
    return foundEntryNumber;
  }

  private void searchBuffer(ChangeBuffer.Snapshot buffer) {
    if (buffer.minSequence() > maxSequence) {
      return;
    }
    ChangeTable table = buffer.table();
    boolean mayHaveRestoredChanges = !view.repairedChunks().isEmpty();
    for (int row = table.skipRowsBefore(timestampMillis, buffer.count());
        row < buffer.count();
        row++) {
      if (table.getHash(row) == request.name().getHash()
          && recordIfMatching(table.readChange(row, request.name()))
          && !mayHaveRestoredChanges) {
        return;
      }
    }
  }

  private void searchSection(Run run, Run.Section section) throws DamagedChunkException {
    List<Summary> chunks = section.chunks();
    int chunkIndex = findFirstMatchingChunk((SummaryList) chunks);
    if (chunkIndex < 0) {
      return;
    }
    StoreKey skippedKey = chunkIndex == 0 ? null : chunks.get(chunkIndex - 1).lastKey();
    Predicate<Summary> filter =
        summary -> summary.maxTimestampMillis() >= timestampMillis || isAfterLog(summary.lastKey());
    RunCursor cursor = new RunCursor(run, section, view.createSeekOptions(blockBuffers, filter));
    long scannedBytes = 0;
    for (EncodedChange change = cursor.seek(key -> isSkipped(key, skippedKey));
        change != null && !isAfterLog(change.key()) && !recordIfMatching(change);
        change = cursor.next()) {
      scannedBytes += change.length() + CHANGE_OVERHEAD_BYTES;
    }
    if (scannedBytes > MAX_SCANNED_BYTES && !run.footer().hasTimestamps) {
      run.needsTimestamps().set(true);
    }
  }

  /** Returns the index of the first chunk that may hold a match, or -1. */
  private int findFirstMatchingChunk(SummaryList chunks) {
    int size = chunks.size();
    int first =
        BinarySearch.findBoundary(0, size, index -> request.isBefore(chunks.get(index).lastKey()));
    int last =
        BinarySearch.findBoundary(
            first, size - 1, index -> !isAfterLog(chunks.get(index).lastKey()));
    for (int index = first; index <= last && index < size; index++) {
      if (chunks.getMaxTimestampMillis(index) >= timestampMillis) {
        return index;
      }
    }
    return -1;
  }

  private boolean isSkipped(StoreKey key, @Nullable StoreKey skippedKey) {
    return request.isBefore(key) || (skippedKey != null && key.compareTo(skippedKey) <= 0);
  }

  private boolean isAfterLog(StoreKey key) {
    return key.name().compareTo(request.name()) > 0;
  }

  private boolean recordIfMatching(EncodedChange change) {
    boolean matches =
        change.entryCount() > 0
            && change.timestampMillis() >= timestampMillis
            && change.key().name().equals(request.name())
            && !request.isBefore(change.key());
    if (matches) {
      long entryNumber = Math.max(change.getFirstEntryNumber(), request.fromEntryNumber());
      foundEntryNumber = Math.min(foundEntryNumber, entryNumber);
      maxSequence = Math.min(maxSequence, change.key().sequence());
    }
    return matches;
  }
}

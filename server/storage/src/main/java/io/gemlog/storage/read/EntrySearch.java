package io.gemlog.storage.read;

import io.gemlog.protocol.Entry;
import io.gemlog.storage.EntryRequest;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.memtable.BufferedLogCursor;
import io.gemlog.storage.memtable.ChainCursor;
import io.gemlog.storage.memtable.ChangeBuffer;
import io.gemlog.storage.run.BlockBuffers;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one request's entries from only the buffers and runs that hold its log. The index has the
 * sequence of the log's last change, and each change that of the one before, so the search skips
 * every run that starts after that sequence. Runs on a worker. See journal/cold-opens.md.
 */
public final class EntrySearch {
  /** The first read of a run takes at most this much, since the result may end before that run. */
  private static final int MAX_PROBE_BYTES = 64 << 10;

  /**
   * What the index has about the last change of a log. See {@link ChangeBuffer} for the pointer.
   */
  public record LastChange(long sequence, int pointer) {}

  private final ShardView view;
  private final EntryRequest request;
  private final BlockBuffers blockBuffers;
  private final List<ChangeCursor> newestFirst = new ArrayList<>();

  /** Bounds the sequences of the log's changes in the sources that have not been probed. */
  private long maxSequence;

  EntrySearch(ShardView view, EntryRequest request, BlockBuffers blockBuffers) {
    this.view = view;
    this.request = request;
    this.blockBuffers = blockBuffers;
  }

  /** Returns the requested entries, or null if one is missing. */
  @Nullable List<Entry> readEntries(LastChange last) throws DamagedChunkException {
    maxSequence = last.sequence();
    if (!findStartInBuffers(last.pointer())) {
      findStartInRuns();
    }
    EntryCollector collector = new EntryCollector(request, blockBuffers::checkLength);
    for (ChangeCursor cursor : newestFirst.reversed()) {
      if (cursor instanceof RunCursor run) {
        run.readAheadFor(request, request.maxBytes());
      }
      collector.addChanges(cursor);
      List<Entry> entries = collector.getEntries();
      if (entries != null) {
        return entries;
      }
    }
    // A repair, or a merge that left out a run, puts old changes in a newer source.
    blockBuffers.releaseArrays();
    collector = new EntryCollector(request, blockBuffers::checkLength);
    collector.addChanges(view.openLogCursor(request.name(), last.sequence(), blockBuffers));
    return collector.getEntries();
  }

  private boolean findStartInBuffers(int lastPointer) throws DamagedChunkException {
    int pointer = lastPointer;
    for (ChangeBuffer.Snapshot buffer : view.buffers()) {
      BufferedLogCursor cursor = ChainCursor.open(buffer, request.name(), pointer);
      newestFirst.add(cursor);
      if (probeForStart(cursor)) {
        return true;
      }
      pointer = cursor.getOlderPointer();
    }
    return false;
  }

  private void findStartInRuns() throws DamagedChunkException {
    RunCursor.Options options = view.createSeekOptions(blockBuffers);
    int firstProbedIndex = findFirstProbedIndex();
    int probeCount = 0;
    for (int index = view.runs().size() - 1; index >= 0 && maxSequence > 0; index--) {
      Run run = view.runs().get(index);
      Run.Section section =
          run.footer().findSection(view.replicaId(), request.name().getHash(), maxSequence);
      if (section != null) {
        RunCursor cursor = new RunCursor(run, section, options);
        cursor.readAheadFor(request, Math.min(request.maxBytes(), MAX_PROBE_BYTES));
        newestFirst.add(cursor);
        if (index <= firstProbedIndex) {
          if (probeCount++ > 0) {
            run.extraSeekCount().incrementAndGet();
          }
          if (probeForStart(cursor)) {
            return;
          }
        }
      }
    }
  }

  /** Spares a long log the runs that follow one whose footer shows a requested or later entry. */
  private int findFirstProbedIndex() {
    int index = 0;
    while (index < view.runs().size()
        && !view.runs().get(index).footer().hasChunkEndingIn(view.replicaId(), request)) {
      index++;
    }
    return index;
  }

  /** Moves {@code cursor} to the request, and returns whether it has the first entry. */
  private boolean probeForStart(ChangeCursor cursor) throws DamagedChunkException {
    EncodedChange change = cursor.seek(request::isBefore);
    if (change == null || !change.key().name().equals(request.name())) {
      return false;
    }
    maxSequence = change.previousSequence();
    return change.containsEntry(request.fromEntryNumber());
  }
}

package io.gemlog.storage;

import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.EncodedChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Reads the consecutive pages of a range from one set of cursors. Owned by one thread at a time.
 */
final class ChangeScan {
  /** What the cursors of the runs read ahead together. */
  private static final int READ_AHEAD_BYTES = 2 << 20;

  /** Passed from scan to scan, since new buffers would survive collections and lengthen them. */
  static final class Buffers {
    private final EncodedChanges changes = new EncodedChanges();
    private final Deque<byte[]> runBuffers = new ArrayDeque<>();
  }

  private final List<RunCursor> runCursors = new ArrayList<>();
  private final ChangeCursor cursor;
  private final Buffers buffers;
  private ChangeRange remaining;

  /** The {@code cursors} must yield at least the changes of {@code range}. */
  ChangeScan(List<ChangeCursor> cursors, ChangeRange range, Buffers buffers) {
    this.cursor = new MergingCursor(cursors);
    this.remaining = range;
    this.buffers = buffers;
    for (ChangeCursor source : cursors) {
      if (source instanceof RunCursor run) {
        run.startScan(READ_AHEAD_BYTES / cursors.size(), buffers.runBuffers.poll());
        runCursors.add(run);
      }
    }
  }

  /** Ends the scan. */
  Buffers releaseBuffers() {
    runCursors.reversed().forEach(run -> buffers.runBuffers.push(run.getBuffer()));
    return buffers;
  }

  /** Returns the range after the pages so far, none of which may have been the last. */
  ChangeRange getRemainingRange() {
    return remaining;
  }

  /** Returns the next page, which overwrites the previous one. */
  ChangePage readPage(int maxBytes) throws DamagedChunkException {
    ChangeKey afterKey = remaining.afterKey();
    ChangeKey throughKey = remaining.throughKey();
    EncodedChanges changes = buffers.changes;
    changes.clear();
    StoreKey lastKey = null;
    EncodedChange change =
        cursor.seek(key -> afterKey != null && key.toChangeKey().compareTo(afterKey) <= 0);
    for (; change != null; change = cursor.next()) {
      if (throughKey != null && change.key().toChangeKey().compareTo(throughKey) > 0) {
        break;
      }
      long sequence = change.key().sequence();
      if (sequence > remaining.afterSequence() && sequence <= remaining.throughSequence()) {
        if (changes.getSizeBytes() >= maxBytes && lastKey != null) {
          remaining = remaining.resumeAfter(lastKey.toChangeKey());
          return new ChangePage(changes, /* last= */ false);
        }
        int bodyOffset = change.openBody().getOffset();
        changes.addChange(
            sequence, change.array(), bodyOffset, change.offset() + change.length() - bodyOffset);
        lastKey = change.key();
      }
    }
    return new ChangePage(changes, /* last= */ true);
  }
}

package io.gemlog.storage;

import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.EncodedChanges;

/**
 * Reads the consecutive pages of a range from one set of cursors. Owned by one thread at a time.
 */
final class ChangeScan {
  /** Passed from scan to scan, since new buffers would survive collections and lengthen them. */
  record Buffers(EncodedChanges page, BlockBuffers blocks) {
    Buffers() {
      this(new EncodedChanges(), new BlockBuffers());
    }
  }

  private final ChangeCursor cursor;
  private final Buffers buffers;
  private ChangeRange remaining;

  /** The {@code cursor} must yield at least the changes of {@code range}. */
  ChangeScan(ChangeCursor cursor, ChangeRange range, Buffers buffers) {
    this.cursor = cursor;
    this.remaining = range;
    this.buffers = buffers;
  }

  /** Ends the scan. */
  Buffers releaseBuffers() {
    buffers.blocks.releaseArrays();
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
    EncodedChanges changes = buffers.page;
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

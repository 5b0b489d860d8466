package io.gemlog.storage.read;

import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.EncodedChanges;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.run.BlockBuffers;
import io.gemlog.storage.run.DamagedChunkException;
import org.jspecify.annotations.Nullable;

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

  /** What ended the previous page. The cursor cannot move after it. */
  private @Nullable DamagedChunkException damage;

  /** The {@code cursor} must yield at least the changes of {@code range}. */
  ChangeScan(ChangeCursor cursor, ChangeRange range, Buffers buffers) {
    this.cursor = cursor;
    this.remaining = range;
    this.buffers = buffers;
  }

  long getBufferBytes() {
    return buffers.page.getCapacityBytes() + buffers.blocks.getSizeBytes();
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

  /**
   * Returns the next page, which overwrites the previous one. It ends before a damaged block, so
   * that the requester can continue at another replica.
   *
   * @throws DamagedChunkException if no change precedes the damage
   */
  ChangePage readPage(int maxBytes) throws DamagedChunkException {
    if (damage != null) {
      throw damage;
    }
    ChangeKey afterKey = remaining.afterKey();
    ChangeKey throughKey = remaining.throughKey();
    EncodedChanges changes = buffers.page;
    changes.clear();
    StoreKey lastKey = null;
    EncodedChange change =
        cursor.seek(key -> afterKey != null && key.toChangeKey().compareTo(afterKey) <= 0);
    while (change != null
        && (throughKey == null || change.key().toChangeKey().compareTo(throughKey) <= 0)) {
      long sequence = change.key().sequence();
      if (sequence > remaining.afterSequence() && sequence <= remaining.throughSequence()) {
        if (changes.getSizeBytes() >= maxBytes && lastKey != null) {
          return endPageAfter(lastKey);
        }
        change.writeTo(changes.beginChange(sequence));
        lastKey = change.key();
      }
      try {
        change = cursor.next();
      } catch (DamagedChunkException e) {
        if (lastKey == null) {
          throw e;
        }
        damage = e;
        return endPageAfter(lastKey);
      }
    }
    return new ChangePage(changes, /* last= */ true);
  }

  private ChangePage endPageAfter(StoreKey lastKey) {
    remaining = remaining.resumeAfter(lastKey.toChangeKey());
    return new ChangePage(buffers.page, /* last= */ false);
  }
}

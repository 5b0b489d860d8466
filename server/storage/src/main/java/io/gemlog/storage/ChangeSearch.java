package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.feed.ScanPoint;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.memtable.ChangeBuffer;
import io.gemlog.storage.read.ShardView;
import io.gemlog.storage.run.DamagedChunkException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects the names that start with {@code prefix} and have a stored change after {@code
 * afterSequence}, from {@code start} up to the routing hash {@code endHash}. It includes deleted
 * logs, and no slots.
 */
@SuppressWarnings("ArrayRecordComponent")
public record ChangeSearch(
    byte[] prefix, ScanPoint start, long endHash, long afterSequence, int maxNames) {
  /** A search on the loop gives up beyond this many rows, or this many in its hash range. */
  private static final int MAX_TAIL_ROWS = 1 << 15;

  private static final int MAX_TAIL_CHANGES = 1024;

  /** A scan ends after about this many logs of any prefix, so that others get their turn. */
  private static final int MAX_SCANNED_NAMES = 1 << 14;

  /**
   * A page ends after a selected name, or where a bucket of this many low bits of the hash begins.
   * Any other end would reveal the hash of a name with another prefix.
   */
  private static final int BUCKET_BITS = 16;

  private static final int MAX_PAGE_BYTES = 128 << 10;

  /** The selected names before {@code next}, in order. */
  public record Page(List<LogName> names, ScanPoint next) {}

  /**
   * Returns all selected names from the changes in memory, or null if they are too many or some may
   * be on disk only. Those after {@code afterSequence} must be the last of the hash range, in
   * order.
   */
  public @Nullable Page searchTail(@Nullable ChangeBuffer newest, long maxEvictedSequence) {
    Set<LogName> names = new TreeSet<>();
    int rowCount = 0;
    int changeCount = 0;
    LogName name = null;
    for (ChangeBuffer buffer = newest; buffer != null; buffer = buffer.older) {
      ChangeBuffer.Snapshot rows = buffer.takeSnapshot();
      for (int row = rows.count() - 1; row >= 0 && rows.maxSequence() > afterSequence; row--) {
        long hash = rows.table().getHash(row) >>> Integer.SIZE;
        if (++rowCount > MAX_TAIL_ROWS) {
          return null;
        }
        if (hash < start.hash() || hash >= endHash) {
          continue;
        }
        StoreKey key = rows.table().readChange(row, name).key();
        name = key.name();
        if (key.sequence() > afterSequence && matchesPrefix(name) && !start.followsName(name)) {
          names.add(name);
        }
        if (++changeCount > MAX_TAIL_CHANGES || names.size() > maxNames) {
          return null;
        }
        // A slot's change follows that of its log, and has the same sequence.
        if (key.sequence() <= afterSequence + (name.isSlot() ? 0 : 1)) {
          return createLastPage(names);
        }
      }
    }
    return maxEvictedSequence <= afterSequence ? createLastPage(names) : null;
  }

  public Page createLastPage(Collection<LogName> names) {
    return new Page(List.copyOf(names), ScanPoint.ofHash(endHash));
  }

  /** Reads the first page on a worker. It skips the blocks without a later sequence. */
  Page scanView(ShardView view) throws DamagedChunkException {
    ChangeCursor cursor = view.openChangeCursor(start.hash(), endHash, afterSequence);
    List<LogName> names = new ArrayList<>();
    int pageBytes = 0;
    EncodedChange change = cursor.seek(key -> start.followsName(key.name()));
    long previousBucket = start.hash() >>> BUCKET_BITS;
    int scannedCount = 0;
    while (change != null && !isAfterEnd(change.key().name())) {
      LogName name = change.key().name();
      long bucket = name.getRoutingHash() >>> BUCKET_BITS;
      if (bucket > previousBucket && scannedCount >= MAX_SCANNED_NAMES) {
        return new Page(names, ScanPoint.ofHash(bucket << BUCKET_BITS));
      }
      if (matchesPrefix(name) && hasLaterChange(cursor, name)) {
        names.add(name);
        pageBytes += name.getBytes().length;
        if (names.size() == maxNames || pageBytes >= MAX_PAGE_BYTES) {
          return new Page(names, new ScanPoint(name.getRoutingHash(), name));
        }
      }
      // The caller chooses the start, and must not learn which names precede it in its bucket.
      scannedCount += bucket > start.hash() >>> BUCKET_BITS ? 1 : 0;
      previousBucket = bucket;
      change = cursor.seek(key -> key.name().compareTo(name) <= 0);
    }
    return createLastPage(names);
  }

  private boolean hasLaterChange(ChangeCursor cursor, LogName name) throws DamagedChunkException {
    StoreKey reported = new StoreKey(name, afterSequence, 0);
    EncodedChange next = cursor.seek(key -> key.compareTo(reported) <= 0);
    return next != null && next.key().name().equals(name);
  }

  private boolean matchesPrefix(LogName name) {
    return !name.isSlot() && name.startsWith(prefix);
  }

  private boolean isAfterEnd(LogName name) {
    return name.getRoutingHash() >= endHash;
  }
}

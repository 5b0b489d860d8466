package io.gemlog.storage.memtable;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds a log's changes in a buffer by the pointers that link them. */
public final class ChainCursor implements BufferedLogCursor {
  private static final int MIN_SCANNED_CHANGES = 32;

  /** A log with a larger share of the rows gets a {@link RowScanCursor}. */
  private static final int ROWS_PER_SCANNED_CHANGE = 128;

  private final ChangeBuffer.Snapshot buffer;
  private final LogName name;
  private final int newestRow;
  private int oldestRow;

  /** The number of changes from the current one through the newest. */
  private int remainingCount;

  /** The rows, newest first. A cursor that stays at the oldest change does not need them. */
  private int @Nullable [] rows;

  /** Starts from {@code pointer}, which is to the log's last change in or before {@code buffer}. */
  public static BufferedLogCursor open(ChangeBuffer.Snapshot buffer, LogName name, int pointer) {
    int maxCount = Math.max(MIN_SCANNED_CHANGES, buffer.count() / ROWS_PER_SCANNED_CHANGE);
    ChainCursor chain = new ChainCursor(buffer, name, pointer, maxCount);
    return chain.remainingCount < maxCount
        ? chain
        : new RowScanCursor(buffer, name, chain.newestRow);
  }

  private ChainCursor(ChangeBuffer.Snapshot buffer, LogName name, int pointer, int maxCount) {
    this.buffer = buffer;
    this.name = name;
    newestRow = buffer.getRow(pointer);
    oldestRow = buffer.count();
    for (int row = newestRow;
        row >= 0
            && row < oldestRow
            && remainingCount < maxCount
            && buffer.table().getHash(row) == name.getHash();
        row = buffer.getPreviousRow(row)) {
      oldestRow = row;
      remainingCount++;
    }
  }

  @Override
  public int getOlderPointer() {
    return buffer.getPointer(
        oldestRow == buffer.count() ? newestRow : buffer.getPreviousRow(oldestRow));
  }

  @Override
  public @Nullable EncodedChange seek(Predicate<StoreKey> isBefore) {
    EncodedChange change = getCurrent();
    if (change == null || !isBefore.test(change.key())) {
      return change;
    }
    remainingCount =
        BinarySearch.findBoundary(
            0, remainingCount - 1, index -> !isBefore.test(readChange(getRows()[index]).key()));
    return getCurrent();
  }

  @Override
  public @Nullable EncodedChange next() {
    getRows();
    remainingCount--;
    return getCurrent();
  }

  private @Nullable EncodedChange getCurrent() {
    return remainingCount == 0
        ? null
        : readChange(rows == null ? oldestRow : rows[remainingCount - 1]);
  }

  private EncodedChange readChange(int row) {
    return buffer.table().readChange(row, name);
  }

  private int[] getRows() {
    if (rows == null) {
      rows = new int[remainingCount];
      for (int index = 0; index < rows.length; index++) {
        rows[index] = index == 0 ? newestRow : buffer.getPreviousRow(rows[index - 1]);
      }
    }
    return rows;
  }
}

package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over one log's changes in a {@link ChangeBuffer}, by the pointers that link them. It
 * omits the copies that a repair has added.
 */
final class ChainCursor implements ChangeCursor {
  private final ChangeBuffer.Snapshot buffer;
  private final LogName name;
  private final int newestRow;
  private int oldestRow;

  /** The number of changes from the current one through the newest. */
  private int remainingCount;

  /** The rows, newest first. A cursor that stays at the oldest change does not need them. */
  private int @Nullable [] rows;

  /** Starts from {@code pointer}, which is to the log's last change in or before {@code buffer}. */
  ChainCursor(ChangeBuffer.Snapshot buffer, LogName name, int pointer) {
    this.buffer = buffer;
    this.name = name;
    newestRow = buffer.getRow(pointer);
    oldestRow = buffer.count();
    for (int row = newestRow;
        row >= 0 && row < oldestRow && buffer.table().getHash(row) == name.getHash();
        row = buffer.getPreviousRow(row)) {
      oldestRow = row;
      remainingCount++;
    }
  }

  /** Returns the pointer to the log's last change before the buffer. */
  int getOlderPointer() {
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

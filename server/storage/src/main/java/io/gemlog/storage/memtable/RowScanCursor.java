package io.gemlog.storage.memtable;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes of a log that has a large share of a buffer's rows, by their hashes. A seek
 * bisects the rows, where a {@link ChainCursor} would visit each change. See
 * journal/reads-by-time.md.
 */
final class RowScanCursor implements BufferedLogCursor {
  private final ChangeBuffer.Snapshot buffer;
  private final LogName name;
  private final int endRow;
  private final int oldestRow;
  private int currentRow;

  /** A row is decoded to test its name, and usually needed again at once. */
  private @Nullable EncodedChange decodedChange;

  private int decodedRow;

  /** {@code newestRow} has the log's last change in {@code buffer}. */
  RowScanCursor(ChangeBuffer.Snapshot buffer, LogName name, int newestRow) {
    this.buffer = buffer;
    this.name = name;
    this.endRow = newestRow + 1;
    this.oldestRow = findRow(0, newestRow);
    this.currentRow = oldestRow;
  }

  @Override
  public int getOlderPointer() {
    return buffer.table().getPreviousPointer(oldestRow);
  }

  @Override
  public @Nullable EncodedChange seek(Predicate<StoreKey> isBefore) {
    EncodedChange change = getCurrent();
    if (change == null || !isBefore.test(change.key())) {
      return change;
    }
    int low = currentRow + 1;
    for (int high = endRow; low < high; ) {
      int middle = (low + high) >>> 1;
      int row = findRow(middle, high);
      if (row < high && isBefore.test(readChange(row).key())) {
        low = row + 1;
      } else {
        high = middle;
      }
    }
    currentRow = findRow(low, endRow);
    return getCurrent();
  }

  @Override
  public @Nullable EncodedChange next() {
    currentRow = findRow(currentRow + 1, endRow);
    return getCurrent();
  }

  private @Nullable EncodedChange getCurrent() {
    return currentRow == endRow ? null : readChange(currentRow);
  }

  /** Returns the log's first row in {@code [fromRow, toRow)}, or {@code toRow}. */
  private int findRow(int fromRow, int toRow) {
    int row = fromRow;
    while (row < toRow && !isOriginalChange(row)) {
      row++;
    }
    return row;
  }

  /** A repair's copy points to itself. */
  private boolean isOriginalChange(int row) {
    return buffer.table().getHash(row) == name.getHash()
        && buffer.getPreviousRow(row) != row
        && readChange(row).key().name().equals(name);
  }

  private EncodedChange readChange(int row) {
    if (decodedChange == null || decodedRow != row) {
      decodedChange = buffer.table().readChange(row, name);
      decodedRow = row;
    }
    return decodedChange;
  }
}

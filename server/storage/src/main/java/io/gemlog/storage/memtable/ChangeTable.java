package io.gemlog.storage.memtable;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.state.Prefetcher;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link ChangeBuffer}, in pages within the memtable's slabs. A row has the name hash
 * of a change, its address, and the pointer to the log's previous change. Rows never change. A page
 * ends with the highest timestamp of an entry in the pages before it.
 */
@SuppressWarnings("ArrayRecordComponent")
public record ChangeTable(Slabs slabs, int[] pageAddresses) {
  public static final int ROW_BYTES = 16;
  static final int PAGE_ROWS = 32;
  static final int PAGE_BYTES = PAGE_ROWS * ROW_BYTES + Long.BYTES;

  private static final int ADDRESS_OFFSET = 8;
  private static final int PREVIOUS_POINTER_OFFSET = 12;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  void putRow(int index, long hash, int changeAddress, int previousPointer) {
    int row = getRowAddress(index);
    byte[] array = slabs.getArray(row);
    int offset = slabs.getOffset(row);
    LONGS.set(array, offset, hash);
    INTS.set(array, offset + ADDRESS_OFFSET, changeAddress);
    INTS.set(array, offset + PREVIOUS_POINTER_OFFSET, previousPointer);
  }

  void putEarlierMaxTimestamp(int page, long timestampMillis) {
    int address = getTimestampAddress(page);
    LONGS.set(slabs.getArray(address), slabs.getOffset(address), timestampMillis);
  }

  /**
   * Returns the first row of the page with the first entry from {@code timestampMillis} on, or else
   * of the last page.
   */
  public int skipRowsBefore(long timestampMillis, int rowCount) {
    int nextPage =
        BinarySearch.findBoundary(
            1,
            Math.ceilDiv(rowCount, PAGE_ROWS),
            page -> readLong(getTimestampAddress(page)) < timestampMillis);
    return (nextPage - 1) * PAGE_ROWS;
  }

  public long getHash(int index) {
    return readLong(getRowAddress(index));
  }

  int getPreviousPointer(int index) {
    return readInt(getRowAddress(index) + PREVIOUS_POINTER_OFFSET);
  }

  public EncodedChange readChange(int index, @Nullable LogName likelyName) {
    return slabs.readChange(getChangeAddress(index), likelyName);
  }

  /** See {@link Prefetcher#loadLines}. */
  int prefetchChange(int index) {
    int address = getChangeAddress(index);
    return Prefetcher.loadLines(slabs.getArray(address), slabs.getOffset(address));
  }

  int getChangeAddress(int index) {
    return readInt(getRowAddress(index) + ADDRESS_OFFSET);
  }

  int getRowAddress(int index) {
    return pageAddresses[index / PAGE_ROWS] + index % PAGE_ROWS * ROW_BYTES;
  }

  private int getTimestampAddress(int page) {
    return pageAddresses[page] + PAGE_ROWS * ROW_BYTES;
  }

  private long readLong(int address) {
    return (long) LONGS.get(slabs.getArray(address), slabs.getOffset(address));
  }

  private int readInt(int address) {
    return (int) INTS.get(slabs.getArray(address), slabs.getOffset(address));
  }
}

package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link ChangeBuffer}, in pages within the memtable's slabs. A row has the name hash
 * of a change, its address, and the pointer to the log's previous change. Rows never change.
 */
@SuppressWarnings("ArrayRecordComponent")
record ChangeTable(Slabs slabs, int[] pageAddresses) {
  static final int ROW_BYTES = 16;
  static final int PAGE_ROWS = 32;

  private static final int ADDRESS_OFFSET = 8;
  private static final int PREVIOUS_POINTER_OFFSET = 12;
  private static final int CACHE_LINE_BYTES = 64;

  /** Covers a typical change. The processor prefetches the rest of a longer one by itself. */
  private static final int PREFETCH_BYTES = 6 * CACHE_LINE_BYTES;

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

  long getHash(int index) {
    int row = getRowAddress(index);
    return (long) LONGS.get(slabs.getArray(row), slabs.getOffset(row));
  }

  int getPreviousPointer(int index) {
    return readInt(getRowAddress(index) + PREVIOUS_POINTER_OFFSET);
  }

  EncodedChange readChange(int index, @Nullable LogName likelyName) {
    return slabs.readChange(getChangeAddress(index), likelyName);
  }

  /**
   * Loads the start of a change into the CPU cache. Consecutive calls overlap their cache misses.
   *
   * @return a value that the caller must store, so that the compiler keeps the loads
   */
  int prefetchChange(int index) {
    int address = getChangeAddress(index);
    byte[] array = slabs.getArray(address);
    int start = slabs.getOffset(address);
    int sum = 0;
    for (int offset = 0; offset < PREFETCH_BYTES; offset += CACHE_LINE_BYTES) {
      sum += array[Math.min(start + offset, array.length - 1)];
    }
    return sum;
  }

  private int getChangeAddress(int index) {
    return readInt(getRowAddress(index) + ADDRESS_OFFSET);
  }

  private int getRowAddress(int index) {
    return pageAddresses[index / PAGE_ROWS] + index % PAGE_ROWS * ROW_BYTES;
  }

  private int readInt(int address) {
    return (int) INTS.get(slabs.getArray(address), slabs.getOffset(address));
  }
}

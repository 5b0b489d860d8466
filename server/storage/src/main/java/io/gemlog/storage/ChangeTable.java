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

  /** See {@link Prefetcher#loadLines}. */
  int prefetchChange(int index) {
    int address = getChangeAddress(index);
    return Prefetcher.loadLines(slabs.getArray(address), slabs.getOffset(address));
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

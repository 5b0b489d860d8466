package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a {@link Memtable}. A 32-bit address is the index of a slab above an offset of
 * {@code offsetBits}.
 */
@SuppressWarnings("ArrayRecordComponent")
record Slabs(byte[][] arrays, int offsetBits) {
  byte[] getArray(int address) {
    return arrays[address >>> offsetBits];
  }

  int getOffset(int address) {
    return address & ((1 << offsetBits) - 1);
  }

  EncodedChange readChange(int address, @Nullable LogName likelyName) {
    return EncodedChange.readAt(getArray(address), getOffset(address), likelyName);
  }
}

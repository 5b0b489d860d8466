package io.gemlog.storage.memtable;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.storage.change.EncodedChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a {@link Memtable}. A 32-bit address is the index of a slab above an offset of
 * {@code offsetBits}.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Slabs(byte[][] arrays, int offsetBits) {
  /** With its header, such an array fills one G1 region, which no collection copies. */
  private static final int REGION_SLAB_BYTES = (4 << 20) - 64;

  /** Returns the slab size for a total capacity. From half a region on, G1 uses a whole one. */
  public static int selectSlabBytes(long capacityBytes, int minBytes) {
    long slabBytes = Math.max(capacityBytes / 8, minBytes);
    return slabBytes < REGION_SLAB_BYTES / 2 ? (int) slabBytes : REGION_SLAB_BYTES;
  }

  public byte[] getArray(int address) {
    return arrays[address >>> offsetBits];
  }

  public int getOffset(int address) {
    return address & ((1 << offsetBits) - 1);
  }

  EncodedChange readChange(int address, @Nullable LogName likelyName) {
    ByteReader reader = openAt(address);
    long previousDistance = reader.readVarLong();
    return EncodedChange.readAt(
        getArray(address), reader.getOffset(), previousDistance, likelyName);
  }

  /** See {@link EncodedChange#findOnlyEntry}. */
  @Nullable List<Entry> findOnlyEntry(int address, LogName name, long number) {
    ByteReader reader = openAt(address);
    reader.readVarLong(); // The distance from the previous sequence.
    return EncodedChange.findOnlyEntry(getArray(address), reader, name, number);
  }

  private ByteReader openAt(int address) {
    byte[] array = getArray(address);
    return new ByteReader(array, getOffset(address), array.length - getOffset(address));
  }
}

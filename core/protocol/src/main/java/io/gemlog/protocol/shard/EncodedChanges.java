package io.gemlog.protocol.shard;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * A reusable list of changes in the encoding of {@link StoredChange#writeTo}, so that a server
 * passes a page from the storage to a peer without an object per change. {@link #get} decodes a
 * copy.
 */
public final class EncodedChanges extends AbstractList<StoredChange> implements RandomAccess {
  private final ByteWriter buffer = new ByteWriter(0);
  private int[] offsets = new int[16];
  private int count;

  /** Adds a change, whose {@link LogChange#writeTo} encoding the caller writes to the result. */
  public ByteWriter beginChange(long sequence) {
    if (count == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * count);
    }
    offsets[count++] = buffer.getSize();
    return buffer.writeVarLong(sequence);
  }

  public int getCapacityBytes() {
    return buffer.getArray().length;
  }

  public int getSizeBytes() {
    return buffer.getSize();
  }

  @Override
  public int size() {
    return count;
  }

  @Override
  public StoredChange get(int index) {
    int start = offsets[Objects.checkIndex(index, count)];
    return StoredChange.readFrom(
        new ByteReader(buffer.getArray(), start, buffer.getSize() - start));
  }

  /** Keeps the memory. */
  @Override
  public void clear() {
    count = 0;
    buffer.truncate(0);
  }

  /** Writes what {@link ByteWriter#writeList} would. */
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(count).writeRawBytes(buffer.getArray(), 0, buffer.getSize());
  }
}

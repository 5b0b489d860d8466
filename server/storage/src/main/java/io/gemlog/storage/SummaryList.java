package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;

/** Summaries that stay encoded, in a third of the memory of their objects. It is immutable. */
final class SummaryList extends AbstractList<Summary> implements RandomAccess {
  private final byte[] encoded;
  private final int[] offsets;
  private final int firstIndex;
  private final int count;

  /** The summaries begin at the {@code count} offsets from {@code firstIndex}. */
  SummaryList(byte[] encoded, int[] offsets, int firstIndex, int count) {
    this.encoded = encoded;
    this.offsets = offsets;
    this.firstIndex = firstIndex;
    this.count = count;
  }

  /** Validates a list that {@code ByteWriter.writeList} wrote. */
  static SummaryList parse(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    int[] offsets = new int[reader.readCount()];
    for (int index = 0; index < offsets.length; index++) {
      offsets[index] = reader.getOffset();
      Summary.readFrom(reader);
    }
    return new SummaryList(encoded, offsets, 0, offsets.length);
  }

  long getArrayBytes() {
    return encoded.length + (long) Integer.BYTES * offsets.length;
  }

  @Override
  public int size() {
    return count;
  }

  @Override
  public Summary get(int index) {
    int offset = offsets[firstIndex + Objects.checkIndex(index, count)];
    return Summary.readFrom(new ByteReader(encoded, offset, encoded.length - offset));
  }
}

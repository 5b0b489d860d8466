package io.gemlog.storage.run;

import io.gemlog.protocol.codec.ByteReader;
import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;

/** Summaries that stay encoded, in a third of the memory of their objects. It is immutable. */
public final class SummaryList extends AbstractList<Summary> implements RandomAccess {
  static final int NO_TIMESTAMPS = -1;

  private final byte[] encoded;
  private final int[] offsets;
  private final int firstIndex;
  private final int count;
  private final int timestampsOffset;

  /**
   * The summaries begin at the {@code count} offsets from {@code firstIndex}, and their timestamps
   * at {@code timestampsOffset}, which may be {@link #NO_TIMESTAMPS}.
   */
  SummaryList(byte[] encoded, int[] offsets, int firstIndex, int count, int timestampsOffset) {
    this.encoded = encoded;
    this.offsets = offsets;
    this.firstIndex = firstIndex;
    this.count = count;
    this.timestampsOffset = timestampsOffset;
  }

  /** Validates a list that {@code ByteWriter.writeList} wrote, and any timestamps after it. */
  static SummaryList parse(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    int[] offsets = new int[reader.readCount()];
    for (int index = 0; index < offsets.length; index++) {
      offsets[index] = reader.getOffset();
      Summary.readFrom(reader, Summary.UNKNOWN_TIMESTAMP);
    }
    return new SummaryList(
        encoded, offsets, 0, offsets.length, skipTimestamps(reader, offsets.length));
  }

  /**
   * Returns the offset of the next {@code count} timestamps, or {@link #NO_TIMESTAMPS} at the end.
   */
  static int skipTimestamps(ByteReader reader, int count) {
    return reader.hasRemaining() ? reader.skipBytes(count * Long.BYTES) : NO_TIMESTAMPS;
  }

  /** Returns that of the summary at {@code index}, without decoding it. */
  public long getMaxTimestampMillis(int index) {
    return timestampsOffset == NO_TIMESTAMPS
        ? Summary.UNKNOWN_TIMESTAMP
        : new ByteReader(encoded, timestampsOffset + index * Long.BYTES, Long.BYTES).readLong();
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
    return Summary.readFrom(
        new ByteReader(encoded, offset, encoded.length - offset), getMaxTimestampMillis(index));
  }
}

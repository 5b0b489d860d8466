package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * One committed entry of a log.
 *
 * @param number the entry number, from 1
 * @param timestampMillis the cluster's clock at the append, in Unix milliseconds, but never below
 *     that of the previous entry
 * @param data the appended bytes
 */
public record Entry(long number, long timestampMillis, byte[] data) {
  /** Flow control and response limits charge this much per entry, besides its data. */
  public static final int OVERHEAD_BYTES = 32;

  /** Marks the entries that stand for lost ones in a sealed log. No application gets one. */
  public static final long LOST_TIMESTAMP = Long.MIN_VALUE;

  public boolean isLost() {
    return timestampMillis == LOST_TIMESTAMP;
  }

  /** Returns what this entry counts against a credit or a response limit. */
  public int getCostBytes() {
    return data.length + OVERHEAD_BYTES;
  }

  public static long getCostBytes(List<Entry> entries) {
    if (entries instanceof EncodedEntries encoded) {
      return encoded.getCostBytes();
    }
    long costBytes = 0;
    for (Entry entry : entries) {
      costBytes += entry.getCostBytes();
    }
    return costBytes;
  }

  /** Returns the number of the first of {@code entries}, without copying its data. */
  public static long getFirstNumber(List<Entry> entries) {
    return entries instanceof EncodedEntries encoded
        ? encoded.getFirstNumber()
        : entries.get(0).number();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(number).writeLong(timestampMillis).writeBytes(data);
  }

  public static Entry readFrom(ByteReader reader) {
    return new Entry(reader.readVarLong(), reader.readLong(), reader.readBytes());
  }
}

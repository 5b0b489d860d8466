package io.gemlog.storage.run;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.io.Extent;
import java.util.List;

/**
 * Locates a block, or the directory of a chunk, and bounds the changes in that block or chunk.
 *
 * @param maxTimestampMillis at least the timestamp of each entry. It is stored after the list of
 *     summaries, and is {@link #UNKNOWN_TIMESTAMP} in runs from before format 3
 */
public record Summary(
    Extent extent, StoreKey lastKey, long minSequence, long maxSequence, long maxTimestampMillis) {
  static final long UNKNOWN_TIMESTAMP = Long.MAX_VALUE;

  void writeTo(ByteWriter writer) {
    extent.writeTo(writer);
    lastKey.writeTo(writer);
    writer.writeVarLong(minSequence).writeVarLong(maxSequence);
  }

  static void writeTimestamps(List<Summary> summaries, ByteWriter writer) {
    summaries.forEach(summary -> writer.writeLong(summary.maxTimestampMillis));
  }

  static Summary readFrom(ByteReader reader, long maxTimestampMillis) {
    return new Summary(
        Extent.readFrom(reader),
        StoreKey.readFrom(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        maxTimestampMillis);
  }
}

package io.gemlog.storage.run;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.io.ExtentWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes blocks of format 2: the bodies of the changes, and then their headers. Consecutive
 * changes of a log form a group, which states its name and numbers once. Owned by one worker. The
 * layout is in docs/storage.md.
 */
final class BlockWriter {
  static final int STARTS_GROUP = 1;
  static final int IS_APPEND = 2;

  /** The body has more than entries. */
  static final int HAS_FIELDS = 4;

  static final int ABSOLUTE_TIMESTAMP = 8;
  static final int FLAG_BITS = 4;

  private final ExtentWriter output;
  private final BlockCompressor compressor = new BlockCompressor();
  private final ByteWriter headers = new ByteWriter(256);
  private @Nullable StoreKey lastKey;
  private long lastTimestampMillis;
  private long minSequence = Long.MAX_VALUE;
  private long maxSequence;
  private long maxTimestampMillis = Long.MIN_VALUE;

  BlockWriter(ExtentWriter output) {
    this.output = output;
  }

  /** Returns the uncompressed size of the current block, which is 0 only if it has no change. */
  int getSizeBytes() {
    return output.getExtentSize() + headers.getSize();
  }

  /** Adds the next change in key order. */
  void addChange(EncodedChange change) throws IOException {
    StoreKey key = change.key();
    int entriesLength = Math.max(0, change.entriesLength());
    int fieldsLength = change.hasOnlyEntries() ? 0 : change.length() - entriesLength;
    boolean startsGroup = !continuesGroup(change);
    headers.writeVarLong(
        (long) change.entryCount() << FLAG_BITS
            | (startsGroup ? STARTS_GROUP : 0)
            | (change.isAppend() ? IS_APPEND : 0)
            | (fieldsLength > 0 ? HAS_FIELDS : 0)
            | (encodeTimestampDelta(change.timestampMillis()) < 0 ? ABSOLUTE_TIMESTAMP : 0));
    if (startsGroup) {
      writeName(key.name().getBytes());
      headers.writeVarLong(key.sequence()).writeVarLong(key.lastEntryNumber());
      headers.writeVarLong(key.sequence() - change.previousSequence());
    } else {
      headers.writeVarLong(key.sequence() - Objects.requireNonNull(lastKey).sequence());
    }
    if (change.isAppend()) {
      writeTimestamp(change.timestampMillis());
      headers.writeVarLong(entriesLength);
    }
    if (fieldsLength > 0) {
      headers.writeVarLong(fieldsLength);
    }
    output.writeBytes(change.array(), change.offset(), entriesLength + fieldsLength);
    lastKey = key;
    minSequence = Math.min(minSequence, key.sequence());
    maxSequence = Math.max(maxSequence, key.sequence());
    if (change.entryCount() > 0) {
      maxTimestampMillis = Math.max(maxTimestampMillis, change.timestampMillis());
    }
  }

  /** Ends the block, which must have a change. */
  Summary finishBlock() throws IOException {
    output.buffer.writeRawBytes(headers.getArray(), 0, headers.getSize());
    output.buffer.writeInt(headers.getSize());
    compressor.compressExtent(output);
    Summary summary =
        new Summary(
            output.finishExtent(),
            Objects.requireNonNull(lastKey),
            minSequence,
            maxSequence,
            maxTimestampMillis);
    headers.truncate(0);
    lastKey = null;
    lastTimestampMillis = 0;
    minSequence = Long.MAX_VALUE;
    maxSequence = 0;
    maxTimestampMillis = Long.MIN_VALUE;
    return summary;
  }

  private boolean continuesGroup(EncodedChange change) {
    return lastKey != null
        && lastKey.lastEntryNumber() + 1 == change.getFirstEntryNumber()
        && lastKey.name().equals(change.key().name());
  }

  /** Omits the prefix that {@code name} shares with that of the previous group. */
  private void writeName(byte[] name) {
    int mismatchIndex = lastKey == null ? 0 : Arrays.mismatch(name, lastKey.name().getBytes());
    int prefixLength = mismatchIndex < 0 ? name.length : mismatchIndex;
    headers.writeVarLong(prefixLength).writeVarLong(name.length - prefixLength);
    headers.writeRawBytes(name, prefixLength, name.length - prefixLength);
  }

  private void writeTimestamp(long timestampMillis) {
    long delta = encodeTimestampDelta(timestampMillis);
    if (delta < 0) {
      headers.writeLong(timestampMillis);
    } else {
      headers.writeVarLong(delta);
    }
    lastTimestampMillis = timestampMillis;
  }

  /** Returns the zigzag encoding of the difference, which is negative if it needs all 64 bits. */
  private long encodeTimestampDelta(long timestampMillis) {
    long delta = timestampMillis - lastTimestampMillis;
    return (delta << 1) ^ (delta >> (Long.SIZE - 1));
  }
}

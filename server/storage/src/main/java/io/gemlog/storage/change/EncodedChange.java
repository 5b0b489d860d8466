package io.gemlog.storage.change;

import io.gemlog.protocol.EncodedEntries;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.shard.LogChange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change in a slab or a block. Flushes and merges copy its body unparsed. The array is reused, so
 * the body does not outlive the cursor's next move.
 *
 * <p>The body of an append is its {@link EntryBatch#encoded}, followed by its property updates,
 * which may be omitted if empty. That of another change is its whole encoding.
 *
 * @param previousSequence at least the sequence of the log's previous change, and usually equal to
 *     it
 * @param entriesLength the length of the entries in the body, or {@link #NOT_APPEND}
 */
public record EncodedChange(
    StoreKey key,
    long previousSequence,
    int entryCount,
    long timestampMillis,
    int entriesLength,
    byte[] array,
    int offset,
    int length) {
  public static final int NOT_APPEND = -1;

  /** Bounds the encoded size that {@link LogChange#estimateBytes} leaves out. */
  public static final int MAX_OVERHEAD_BYTES = 80;

  public static EncodedChange of(long sequence, LogChange change) {
    ByteWriter writer = new ByteWriter(change.estimateBytes() + MAX_OVERHEAD_BYTES);
    writeChange(sequence, change, writer);
    return readAt(writer.getArray(), 0, /* previousDistance= */ 1, change.name());
  }

  /** Writes the self-contained encoding, which slabs and the blocks of format 1 have. */
  public static void writeChange(long sequence, LogChange change, ByteWriter writer) {
    int start = writer.getSize();
    writer.writeInt(0).writeVarLong(sequence);
    switch (change) {
      case LogChange.Append append ->
          writer.writeVarLong(append.getLastEntryNumber()).writeVarLong(append.entries().count());
      case LogChange.Reset reset ->
          writer.writeVarLong(reset.state().lastEntryNumber()).writeVarLong(0);
      case LogChange.Trim trim -> writer.writeVarLong(trim.lastEntryNumber()).writeVarLong(0);
    }
    change.writeTo(writer);
    writer.setInt(start, writer.getSize() - start);
  }

  /**
   * Reads what {@link #writeChange} wrote at {@code offset}. The body ends where that does.
   *
   * @param previousDistance the sequence less {@link #previousSequence}
   * @param likelyName is reused if it matches, which saves copying and hashing the name
   */
  public static EncodedChange readAt(
      byte[] array, int offset, long previousDistance, @Nullable LogName likelyName) {
    ByteReader reader = new ByteReader(array, offset, array.length - offset);
    int end = offset + reader.readInt();
    long sequence = reader.readVarLong();
    long lastEntryNumber = reader.readVarLong();
    int entryCount = reader.readVarInt();
    int bodyOffset = reader.getOffset();
    boolean isAppend = reader.readByte() == LogChange.Append.TAG;
    LogName name =
        likelyName != null && reader.skipIfEqual(likelyName.getBytes())
            ? likelyName
            : LogName.readFrom(reader);
    long timestampMillis = 0;
    int entriesLength = NOT_APPEND;
    if (isAppend) {
      reader.readVarLong(); // The first entry number.
      timestampMillis = reader.readLong();
      reader.readVarInt(); // The entry count.
      entriesLength = reader.readVarInt();
      bodyOffset = reader.getOffset();
    }
    if (end < reader.getOffset() || entriesLength > end - bodyOffset) {
      throw new MalformedDataException("length=" + (end - offset) + " of a change is too short");
    }
    return new EncodedChange(
        new StoreKey(name, sequence, lastEntryNumber),
        sequence - previousDistance,
        entryCount,
        timestampMillis,
        entriesLength,
        array,
        bodyOffset,
        end - bodyOffset);
  }

  /**
   * Returns the entry {@code number} of log {@code name} if the change at {@code reader}, which
   * {@link #writeChange} wrote, consists of it, or null. It spares the most frequent read the
   * objects of {@link #readAt}.
   */
  public static @Nullable List<Entry> findOnlyEntry(
      byte[] array, ByteReader reader, LogName name, long number) {
    reader.readInt(); // The length.
    reader.readVarLong(); // The sequence.
    if (reader.readVarLong() != number
        || reader.readVarLong() != 1
        || reader.readByte() != LogChange.Append.TAG
        || !reader.skipIfEqual(name.getBytes())) {
      return null;
    }
    reader.readVarLong(); // The first entry number.
    long timestampMillis = reader.readLong();
    reader.readVarLong(); // The entry count.
    int entriesLength = reader.readVarInt();
    int end = reader.getOffset() + entriesLength;
    int length = reader.readVarInt();
    return length == end - reader.getOffset()
        ? EncodedEntries.ofEntry(number, timestampMillis, array, reader.getOffset(), length)
        : null;
  }

  public long getFirstEntryNumber() {
    return key.lastEntryNumber() - entryCount + 1;
  }

  public boolean containsEntry(long entryNumber) {
    return entryNumber <= key.lastEntryNumber() && entryNumber > key.lastEntryNumber() - entryCount;
  }

  public boolean isAppend() {
    return entriesLength != NOT_APPEND;
  }

  /** Returns whether this is an append without property updates, which take at most one byte. */
  public boolean hasOnlyEntries() {
    return isAppend() && length - entriesLength <= 1;
  }

  public LogChange decodeChange() {
    if (!isAppend()) {
      return LogChange.readFrom(new ByteReader(array, offset, length));
    }
    int entriesEnd = offset + entriesLength;
    return new LogChange.Append(
        key.name(),
        getFirstEntryNumber(),
        timestampMillis,
        new EntryBatch(entryCount, Arrays.copyOfRange(array, offset, entriesEnd)),
        hasOnlyEntries()
            ? LogProperties.EMPTY
            : LogProperties.readFrom(new ByteReader(array, entriesEnd, length - entriesLength)));
  }

  /** Writes what {@link LogChange#writeTo} would. */
  public void writeTo(ByteWriter writer) {
    if (isAppend()) {
      key.name().writeTo(writer.writeByte(LogChange.Append.TAG));
      writer.writeVarLong(getFirstEntryNumber()).writeLong(timestampMillis);
      writer.writeVarLong(entryCount).writeVarLong(entriesLength);
    }
    writer.writeRawBytes(array, offset, length);
    if (length == entriesLength) {
      LogProperties.EMPTY.writeTo(writer);
    }
  }
}

package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;

/**
 * The payloads of one atomic append, kept encoded so that replication and storage copy one array.
 *
 * @param count the number of entries
 * @param encoded each payload as a variable-length size followed by its bytes
 */
public record EntryBatch(int count, byte[] encoded) {
  public static final EntryBatch EMPTY = new EntryBatch(0, new byte[0]);

  /** Copies {@code payloads}, or throws {@link IllegalArgumentException} if a limit is exceeded. */
  public static EntryBatch of(List<byte[]> payloads) {
    if (payloads instanceof PayloadView view) {
      return view.batch;
    }
    Limits.checkLimit("batch entries", payloads.size(), Limits.MAX_BATCH_ENTRIES);
    long payloadBytes = 0;
    int prefixBytes = 0;
    for (byte[] payload : payloads) {
      Limits.checkLimit("entry bytes", payload.length, Limits.MAX_ENTRY_BYTES);
      payloadBytes += payload.length;
      prefixBytes += ByteWriter.getVarLongSize(payload.length);
    }
    Limits.checkLimit("batch bytes", payloadBytes, Limits.MAX_BATCH_BYTES);
    ByteWriter writer = new ByteWriter((int) payloadBytes + prefixBytes);
    for (byte[] payload : payloads) {
      writer.writeBytes(payload);
    }
    return new EntryBatch(payloads.size(), writer.getArray());
  }

  /** Throws {@link IllegalArgumentException} if the batch is malformed or exceeds a limit. */
  public void validate() {

    Limits.checkLimit("batch entries", count, Limits.MAX_BATCH_ENTRIES);
    ByteReader reader = new ByteReader(encoded);
    long payloadBytes = 0;
    for (int index = 0; index < count; index++) {
      int size = reader.readVarInt();
      Limits.checkLimit("entry bytes", size, Limits.MAX_ENTRY_BYTES);
      reader.skipBytes(size);
      payloadBytes += size;
    }
    Limits.checkLimit("batch bytes", payloadBytes, Limits.MAX_BATCH_BYTES);
    reader.checkEnd();
  }

  /** Returns this batch without its first {@code skippedCount} entries. */
  public EntryBatch skipEntries(int skippedCount) {
    return new EntryBatch(count - skippedCount, openAt(skippedCount).readRemainingBytes());
  }

  private ByteReader openAt(int entryIndex) {
    ByteReader reader = new ByteReader(encoded);
    for (int index = 0; index < entryIndex; index++) {
      reader.skipBytes(reader.readVarInt());
    }
    return reader;
  }

  /** Returns the payloads as entries numbered from {@code firstEntryNumber}. */
  public List<Entry> toEntries(long firstEntryNumber, long timestampMillis) {
    EncodedEntries.Builder entries =
        new EncodedEntries.Builder(encoded.length + Entry.OVERHEAD_BYTES);
    addTo(entries, firstEntryNumber, timestampMillis);
    return entries.build();
  }

  /** Returns at least the {@linkplain Entry#getCostBytes() cost} of all entries. */
  public long getCostBytes() {
    return encoded.length + (long) Entry.OVERHEAD_BYTES * count;
  }

  /** Adds the payloads to {@code entries}, numbered from {@code firstEntryNumber}. */
  public void addTo(EncodedEntries.Builder entries, long firstEntryNumber, long timestampMillis) {
    ByteReader reader = new ByteReader(encoded);
    for (int index = 0; index < count; index++) {
      int length = reader.readVarInt();
      entries.addEntry(
          firstEntryNumber + index, timestampMillis, encoded, reader.skipBytes(length), length);
    }
  }

  /** Returns a view of the payloads that {@link #of} does not copy. Access takes linear time. */
  public List<byte[]> asPayloads() {
    return new PayloadView(this);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(count).writeBytes(encoded);
  }

  public static EntryBatch readFrom(ByteReader reader) {
    return new EntryBatch(reader.readVarInt(), reader.readBytes());
  }

  private static final class PayloadView extends AbstractList<byte[]> {
    private final EntryBatch batch;

    PayloadView(EntryBatch batch) {
      this.batch = batch;
    }

    @Override
    public int size() {
      return batch.count;
    }

    @Override
    public byte[] get(int index) {
      return batch.openAt(Objects.checkIndex(index, batch.count)).readBytes();
    }
  }
}

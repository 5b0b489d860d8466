package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.LogChange;
import org.jspecify.annotations.Nullable;

/**
 * A change in a slab or a block, with its key decoded. Flushes and merges copy the bytes unparsed.
 * The array is reused, so only the key outlives the cursor's next move.
 */
record EncodedChange(StoreKey key, int entryCount, byte[] array, int offset, int length) {
  /** Bounds the encoded size that {@link LogChange#estimateBytes} leaves out. */
  static final int MAX_OVERHEAD_BYTES = 80;

  static void writeChange(long sequence, LogChange change, ByteWriter writer) {
    int start = writer.getSize();
    writer.writeInt(0).writeVarLong(sequence);
    switch (change) {
      case LogChange.Append append ->
          writer.writeVarLong(append.getLastEntryNumber()).writeVarLong(append.entries().count());
      case LogChange.Reset reset ->
          writer.writeVarLong(reset.state().lastEntryNumber()).writeVarLong(0);
    }
    change.writeTo(writer);
    writer.setInt(start, writer.getSize() - start);
  }

  /**
   * Decodes the key of the change at {@code offset}.
   *
   * @param likelyName is reused if it matches, which saves copying and hashing the name
   */
  static EncodedChange readAt(byte[] array, int offset, @Nullable LogName likelyName) {
    ByteReader reader = new ByteReader(array, offset, array.length - offset);
    int length = reader.readInt();
    long sequence = reader.readVarLong();
    long lastEntryNumber = reader.readVarLong();
    int entryCount = reader.readVarInt();
    reader.skipBytes(1); // Every LogChange starts with its tag and its name.
    LogName name =
        likelyName != null && reader.skipIfEqual(likelyName.getBytes())
            ? likelyName
            : LogName.readFrom(reader);
    StoreKey key = new StoreKey(name, sequence, lastEntryNumber);
    return new EncodedChange(key, entryCount, array, offset, length);
  }

  boolean containsEntry(long entryNumber) {
    return entryNumber <= key.lastEntryNumber() && entryNumber > key.lastEntryNumber() - entryCount;
  }

  LogChange decodeChange() {
    return LogChange.readFrom(openBody());
  }

  /** Returns a reader of what {@link LogChange#writeTo} wrote. */
  ByteReader openBody() {
    ByteReader reader = new ByteReader(array, offset, length);
    reader.skipBytes(
        Integer.BYTES
            + ByteWriter.getVarLongSize(key.sequence())
            + ByteWriter.getVarLongSize(key.lastEntryNumber())
            + ByteWriter.getVarLongSize(entryCount));
    return reader;
  }
}

package io.gemlog.protocol.shard;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The replicated outcome of a client's write, from which any later primary answers a retry. The
 * first four components repeat the request's.
 *
 * @param applied false for a conflict
 * @param lastEntryNumber the log's last entry number after the write
 * @param atLogStart whether that is the log's {@link io.gemlog.protocol.LogState#createdAfter}
 * @param writerReceipt null unless the write has a {@link io.gemlog.protocol.WriteId}
 */
public record Receipt(
    long clientId,
    long requestId,
    long oldestRetainedId,
    long createdMillis,
    boolean applied,
    long lastEntryNumber,
    boolean atLogStart,
    @Nullable WriterReceipt writerReceipt) {
  private static final int APPLIED = 1;
  private static final int AT_LOG_START = 2;
  private static final int HAS_WRITER_RECEIPT = 4;

  public Receipt(
      long clientId,
      long requestId,
      long oldestRetainedId,
      long createdMillis,
      boolean applied,
      long lastEntryNumber) {
    this(
        clientId,
        requestId,
        oldestRetainedId,
        createdMillis,
        applied,
        lastEntryNumber,
        false,
        null);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(clientId).writeVarLong(requestId).writeVarLong(oldestRetainedId);
    writer.writeLong(createdMillis);
    writer.writeByte(
        (applied ? APPLIED : 0)
            | (atLogStart ? AT_LOG_START : 0)
            | (writerReceipt == null ? 0 : HAS_WRITER_RECEIPT));
    writer.writeVarLong(lastEntryNumber);
    if (writerReceipt != null) {
      writerReceipt.writeTo(writer);
    }
  }

  public static Receipt readFrom(ByteReader reader) {

    long clientId = reader.readLong();
    long requestId = reader.readVarLong();
    long oldestRetainedId = reader.readVarLong();
    long createdMillis = reader.readLong();
    int flags = reader.readByte();
    if ((flags & ~(APPLIED | AT_LOG_START | HAS_WRITER_RECEIPT)) != 0) {
      throw new MalformedDataException("unknown flags=" + flags + " in a receipt");
    }
    return new Receipt(
        clientId,
        requestId,
        oldestRetainedId,
        createdMillis,
        (flags & APPLIED) != 0,
        reader.readVarLong(),
        (flags & AT_LOG_START) != 0,
        (flags & HAS_WRITER_RECEIPT) == 0 ? null : WriterReceipt.readFrom(reader));
  }
}

package io.gemlog.protocol.shard;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * The replicated outcome of an attempt under its {@link io.gemlog.protocol.WriteId}.
 *
 * @param completed whether this or an earlier attempt has completed the call
 * @param result the log's last entry number after the completion, or the epoch of a fence
 */
public record WriterReceipt(
    long writerId, long attemptNumber, long createdMillis, boolean completed, long result) {
  /** Returns this as the receipt of a client, which replaces all of its earlier ones. */
  public Receipt toClientReceipt() {
    return new Receipt(writerId, attemptNumber, attemptNumber, createdMillis, completed, result);
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(writerId).writeVarLong(attemptNumber).writeLong(createdMillis);
    writer.writeBoolean(completed).writeVarLong(result);
  }

  static WriterReceipt readFrom(ByteReader reader) {
    return new WriterReceipt(
        reader.readLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readVarLong());
  }
}

package io.gemlog.protocol.shard;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * The replicated outcome of a client's write, from which any later primary answers a retry. The
 * first four components repeat the request's.
 *
 * @param applied false for a conflict
 * @param lastEntryNumber the log's last entry number after the write
 */
public record Receipt(
    long clientId,
    long requestId,
    long oldestRetainedId,
    long createdMillis,
    boolean applied,
    long lastEntryNumber) {

  public void writeTo(ByteWriter writer) {
    writer.writeLong(clientId).writeVarLong(requestId).writeVarLong(oldestRetainedId);
    writer.writeLong(createdMillis).writeBoolean(applied).writeVarLong(lastEntryNumber);
  }

  public static Receipt readFrom(ByteReader reader) {
    return new Receipt(
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readVarLong());
  }
}

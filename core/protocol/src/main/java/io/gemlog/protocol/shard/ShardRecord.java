package io.gemlog.protocol.shard;

import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One element of a shard's replicated stream. Sequences are dense and start at 1.
 *
 * @param receipt the outcome of the client request behind this record, if there is one
 */
public record ShardRecord(long epoch, long sequence, @Nullable Receipt receipt, Change change) {
  private static final int OVERHEAD_BYTES = 256;

  public Position getPosition() {
    return new Position(epoch, sequence);
  }

  /** Estimates the memory that this record occupies, for admission control. */
  public int estimateBytes() {
    return HeapSize.roundLength(
        OVERHEAD_BYTES + (change instanceof LogChange log ? log.estimateBytes() : 0));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch).writeVarLong(sequence).writeBoolean(receipt != null);
    if (receipt != null) {
      receipt.writeTo(writer);
    }
    change.writeTo(writer);
  }

  public static ShardRecord readFrom(ByteReader reader) {
    return new ShardRecord(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean() ? Receipt.readFrom(reader) : null,
        Change.readFrom(reader));
  }
}

package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;

/**
 * The commit position of a shard when a server created a response, in one branch of its {@link
 * ShardLineage}. Everything in the response was committed at or before it.
 */
public record HistoryMark(long branchId, long epoch, long sequence) {
  /** The mark before any response. Every history contains it. */
  public static final HistoryMark NONE = new HistoryMark(0, 0, 0);

  public Position getPosition() {
    return new Position(epoch, sequence);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(branchId).writeVarLong(epoch).writeVarLong(sequence);
  }

  public static HistoryMark readFrom(ByteReader reader) {
    return new HistoryMark(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }
}

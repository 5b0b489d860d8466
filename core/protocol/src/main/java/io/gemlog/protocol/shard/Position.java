package io.gemlog.protocol.shard;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * Identifies a record of a shard. One primary incarnation writes each epoch, so two replicas that
 * hold the same position hold the same records up to it.
 */
public record Position(long epoch, long sequence) implements Comparable<Position> {
  /** The position before the first record. */
  public static final Position ZERO = new Position(0, 0);

  @Override
  public int compareTo(Position other) {
    return epoch != other.epoch
        ? Long.compare(epoch, other.epoch)
        : Long.compare(sequence, other.sequence);
  }

  public boolean isAfter(Position other) {
    return compareTo(other) > 0;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch).writeVarLong(sequence);
  }

  public static Position readFrom(ByteReader reader) {
    return new Position(reader.readVarLong(), reader.readVarLong());
  }
}

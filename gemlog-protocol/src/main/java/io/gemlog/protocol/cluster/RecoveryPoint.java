package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;

/**
 * The latest cold recovery or salvage of a shard.
 *
 * @param epoch the epoch that it began
 * @param tail the last record that the shard inherited from earlier epochs
 * @param sealed whether the shard is closed to writes, and so ends at exactly {@code tail}
 */
public record RecoveryPoint(long epoch, Position tail, boolean sealed) {
  /** The value for a shard that has always had a running member. */
  public static final RecoveryPoint NONE = new RecoveryPoint(0, Position.ZERO, false);

  /** Returns whether the recovery left out the record that was committed at {@code position}. */
  public boolean excludesPosition(Position position) {
    return position.epoch() < epoch
        && (position.epoch() > tail.epoch() || position.sequence() > tail.sequence());
  }

  void writeTo(ByteWriter writer) {
    tail.writeTo(writer.writeVarLong(epoch));
    writer.writeBoolean(sealed);
  }

  static RecoveryPoint readFrom(ByteReader reader) {
    return new RecoveryPoint(reader.readVarLong(), Position.readFrom(reader), reader.readBoolean());
  }
}

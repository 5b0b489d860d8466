package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import org.jspecify.annotations.Nullable;

/**
 * A recovery that may have left out committed records: a salvage, or one that did not hear from
 * every holder's disk.
 *
 * @param epoch the epoch that it began
 * @param tail the last record that the shard inherited from earlier epochs
 * @param seal for a salvage, the position to which the salvaged replica moved. No record has its
 *     epoch, and another replica reaches it only by copying everything
 * @param accepted whether an operator has given up what the recovery left out
 */
public record RecoveryPoint(long epoch, Position tail, @Nullable Position seal, boolean accepted) {
  /** Stands for no recovery in version 1. */
  public static final RecoveryPoint NONE = new RecoveryPoint(0, Position.ZERO, null, false);

  /** Version 1 encodes the sequence of a seal, less this, in place of that of the tail. */
  public static final long VERSION_1_SEAL_OFFSET = 1L << 62;

  /** In version 1, the sequence of a seal modulo this is that of the tail. */
  public static final long VERSION_1_SEAL_STEP = 1L << 50;

  /** Returns the point that version 1 describes by these fields. */
  public static RecoveryPoint ofVersion1(long epoch, Position end, boolean sealed) {
    return new RecoveryPoint(
        epoch,
        sealed ? new Position(end.epoch(), end.sequence() % VERSION_1_SEAL_STEP) : end,
        sealed ? new Position(epoch, VERSION_1_SEAL_OFFSET | end.sequence()) : null,
        false);
  }

  /** Returns the {@code end} of {@link #ofVersion1}. */
  public Position getVersion1End() {
    return seal == null
        ? tail
        : new Position(tail.epoch(), seal.sequence() % VERSION_1_SEAL_OFFSET);
  }

  /** Returns whether the recovery left out what was committed at {@code position}. */
  public boolean excludesPosition(Position position) {
    long lastEpoch = seal == null ? epoch - 1 : seal.epoch();
    return position.epoch() <= lastEpoch
        && !position.equals(seal)
        && (position.epoch() > tail.epoch() || position.sequence() > tail.sequence());
  }

  /**
   * Returns whether the recovery left out the record at {@code uncommitted} without a proof that no
   * client got its acknowledgment. A salvage has none, nor has the first recovery after a forced
   * one, which skips epochs. It counts them from the adopted epoch, which the tail may exceed.
   */
  boolean mayExcludeAcknowledged(Position uncommitted) {
    return (seal != null || epoch - tail.epoch() >= ShardConfiguration.LOST_VERSION_LIMIT / 2)
        && uncommitted.isAfter(tail)
        && excludesPosition(uncommitted);
  }

  RecoveryPoint toAccepted() {
    return new RecoveryPoint(epoch, tail, seal, /* accepted= */ true);
  }

  /** Returns a point that excludes all that this or {@code later} does. Neither has a seal. */
  RecoveryPoint mergeWith(RecoveryPoint later) {
    Position commonTail =
        new Position(
            Math.min(tail.epoch(), later.tail.epoch()),
            Math.min(tail.sequence(), later.tail.sequence()));
    return new RecoveryPoint(later.epoch, commonTail, null, accepted && later.accepted);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch);
    if (writer.getVersion() >= 2) {
      tail.writeTo(writer);
      writer.writeNullable(seal, Position::writeTo).writeBoolean(accepted);
    } else {
      getVersion1End().writeTo(writer);
      writer.writeBoolean(seal != null);
    }
  }

  static RecoveryPoint readFrom(ByteReader reader) {
    long epoch = reader.readVarLong();
    Position tail = Position.readFrom(reader);
    return reader.getVersion() >= 2
        ? new RecoveryPoint(
            epoch, tail, reader.readNullable(Position::readFrom), reader.readBoolean())
        : ofVersion1(epoch, tail, reader.readBoolean());
  }
}

package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;

/**
 * The latest cold recovery or salvage of a shard.
 *
 * <p>The replica from which a shard is sealed may hold only part of a transfer, or lack changes
 * that a lost trim made obsolete. Its contents define the sealed shard all the same: it moves its
 * commit point to the {@linkplain #getSealedPosition sealed position}, which another replica
 * reaches only by copying it whole.
 *
 * @param epoch the epoch that it began
 * @param tail the last record that the shard inherited from earlier epochs
 * @param sealed whether the shard is closed to writes
 */
public record RecoveryPoint(long epoch, Position tail, boolean sealed) {
  /** The value for a shard that has always had a running member. */
  public static final RecoveryPoint NONE = new RecoveryPoint(0, Position.ZERO, false);

  /** Above the sequence of every record. */
  private static final long SEALED_OFFSET = 1L << 62;

  /** Returns the recovery that seals a shard at {@code end}, which may be sealed already. */
  public static RecoveryPoint createSealed(long epoch, Position end) {
    return end.sequence() < SEALED_OFFSET
        ? new RecoveryPoint(epoch, end, true)
        : new RecoveryPoint(end.epoch(), new Position(end.epoch(), getRecordSequence(end)), true);
  }

  /** Returns the sequence of the last record at {@code position}, which may be a sealed one. */
  public static long getRecordSequence(Position position) {
    return position.sequence() % SEALED_OFFSET;
  }

  /** Returns the commit position of every member of a sealed shard. */
  public Position getSealedPosition() {
    return new Position(epoch, SEALED_OFFSET + tail.sequence());
  }

  /**
   * Returns the position that a longer replica at {@code commit} takes once it includes the sealed
   * contents.
   */
  public Position getExtendedPosition(Position commit) {
    return new Position(
        epoch, Math.max(SEALED_OFFSET + getRecordSequence(commit), commit.sequence() + 1));
  }

  /**
   * Returns the position from which a primary at {@code commit} serves the sealed shard.
   *
   * <p>The salvage relied on a status, and the replica may since have copied an earlier seal or
   * dropped one. If it cannot advance to the sealed position, or other replicas may hold that
   * position with other contents, it moves beyond it. A further salvage then adopts that position.
   */
  public Position getServingPosition(Position commit) {
    Position sealedPosition = getSealedPosition();
    if (commit.equals(sealedPosition) || isExtendedBy(commit)) {
      return commit;
    }
    boolean isNewPosition = tail.epoch() < epoch;
    return isNewPosition && commit.sequence() < sealedPosition.sequence()
        ? sealedPosition
        : new Position(epoch, Math.max(commit.sequence(), sealedPosition.sequence()) + 1);
  }

  /** Returns whether a replica at {@code commit} holds the sealed contents and more. */
  public boolean isExtendedBy(Position commit) {
    return sealed && commit.epoch() == epoch && commit.sequence() > getSealedPosition().sequence();
  }

  /** Returns whether the recovery left out the record that was committed at {@code position}. */
  public boolean excludesPosition(Position position) {
    if (sealed) {
      return getRecordSequence(position) > tail.sequence();
    }
    return position.epoch() < epoch
        && (position.epoch() > tail.epoch() || position.sequence() > tail.sequence());
  }

  /** Returns whether a replica that holds changes through {@code position} can catch up. */
  public boolean admitsPosition(Position position) {
    return sealed
        ? position.equals(Position.ZERO) || position.equals(getSealedPosition())
        : !excludesPosition(position);
  }

  void writeTo(ByteWriter writer) {
    tail.writeTo(writer.writeVarLong(epoch));
    writer.writeBoolean(sealed);
  }

  static RecoveryPoint readFrom(ByteReader reader) {
    return new RecoveryPoint(reader.readVarLong(), Position.readFrom(reader), reader.readBoolean());
  }
}

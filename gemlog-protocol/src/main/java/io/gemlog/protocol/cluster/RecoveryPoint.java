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
 * <p>A sealed sequence is {@code SEALED_OFFSET}, plus a generation, plus the sequence of the last
 * record. The generation lets a commit point advance without a record. The controllers assign the
 * even ones, whose positions identify contents. A replica assigns itself an odd one, which another
 * replica may take with other contents, so a salvage never adopts it.
 *
 * @param epoch the epoch that it began
 * @param tail the last record that the shard inherited from earlier epochs; if sealed, its sequence
 *     includes the generation
 * @param sealed whether the shard is closed to writes
 */
public record RecoveryPoint(long epoch, Position tail, boolean sealed) {
  /** The value for a shard that has always had a running member. */
  public static final RecoveryPoint NONE = new RecoveryPoint(0, Position.ZERO, false);

  /** Above the sequence of every record. */
  private static final long SEALED_OFFSET = 1L << 62;

  /** One generation, which is also above the sequence of every record. */
  private static final long GENERATION_STEP = 1L << 50;

  /** Returns the recovery that seals a shard at {@code end}, which may be sealed already. */
  public static RecoveryPoint createSealed(long epoch, Position end) {
    if (end.sequence() < SEALED_OFFSET) {
      return new RecoveryPoint(epoch, end, true);
    }
    long sequence = end.sequence() - SEALED_OFFSET;
    return (sequence & GENERATION_STEP) == 0
        ? new RecoveryPoint(end.epoch(), new Position(end.epoch(), sequence), true)
        : new RecoveryPoint(epoch, new Position(end.epoch(), sequence + GENERATION_STEP), true);
  }

  /** Returns the sequence of the last record at {@code position}, which may be a sealed one. */
  public static long getRecordSequence(Position position) {
    return position.sequence() % GENERATION_STEP;
  }

  /** Returns the sequence of the last inherited record. */
  public long getTailSequence() {
    return getRecordSequence(tail);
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
    long generation = Math.max(commit.sequence(), getSealedPosition().sequence()) / GENERATION_STEP;
    long nextOddGeneration = (generation + 1) | 1;
    return new Position(epoch, nextOddGeneration * GENERATION_STEP + getRecordSequence(commit));
  }

  /**
   * Returns the position from which a primary at {@code commit} serves the sealed shard.
   *
   * <p>The salvage relied on a status, and the replica may since have copied an earlier seal or
   * dropped one. If it lacks the tail, cannot advance to the sealed position, or other replicas may
   * hold that position with other contents, it moves beyond it, and needs a further salvage.
   */
  public Position getServingPosition(Position commit) {
    Position sealedPosition = getSealedPosition();
    if (commit.equals(sealedPosition) || isExtendedBy(commit)) {
      return commit;
    }
    boolean isNewPosition = tail.epoch() < epoch;
    boolean holdsTail = getRecordSequence(commit) >= getTailSequence();
    return isNewPosition && holdsTail && commit.sequence() < sealedPosition.sequence()
        ? sealedPosition
        : getExtendedPosition(commit);
  }

  /** Returns whether a replica at {@code commit} holds the sealed contents and more. */
  public boolean isExtendedBy(Position commit) {
    return sealed && commit.epoch() == epoch && commit.sequence() > getSealedPosition().sequence();
  }

  /** Returns whether the recovery left out the record that was committed at {@code position}. */
  public boolean excludesPosition(Position position) {
    if (sealed) {
      return getRecordSequence(position) > getTailSequence();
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

package io.gemlog.replication.recovery;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.Position;

/**
 * The target of one attempt at a salvage.
 *
 * @param position has the epoch of the fence, and a sequence that no record has
 * @param salvageIndex the number of the shard's earlier salvages
 */
public record Seal(Position position, int salvageIndex, int maxShardCount) {
  /** A seal's sequence is a multiple of this plus a server id, so no two servers take the same. */
  private static final long SEQUENCE_STEP = 1L << Integer.SIZE;

  /** Returns a seal whose reserved sequences are above {@code highestSequence}. */
  public static Seal createAfter(
      long highestSequence, ShardConfiguration fenced, int serverId, int maxShardCount) {
    long sequence = (highestSequence / SEQUENCE_STEP + 2) * SEQUENCE_STEP + serverId;
    return new Seal(
        new Position(fenced.epoch(), sequence),
        fenced.recoveries().getSalvages().size(),
        maxShardCount);
  }

  /**
   * Returns the first sequence for the changes that the salvage creates. A replica that predates
   * the seal lacks those changes, and supplies no repair at their sequences.
   */
  long getFirstReservedSequence() {
    return position.sequence() - SEQUENCE_STEP;
  }
}

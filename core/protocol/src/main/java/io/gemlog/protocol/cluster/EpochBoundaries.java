package io.gemlog.protocol.cluster;

import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * What the latest primary of a shard inherited from each earlier epoch. It lets a salvage tell a
 * former holder's replaced records from acknowledged ones, after all later disks are lost.
 *
 * @param positions the last inherited record of each epoch, oldest first, and then the first record
 *     of that primary. A single position names only an epoch
 */
public record EpochBoundaries(List<Position> positions) {
  public static final EpochBoundaries EMPTY = new EpochBoundaries(List.of());

  static final int MAX_LENGTH = 16;

  /** Returns the epoch of the latest primary that is recorded, or 0. */
  public long getLastEpoch() {
    return positions.isEmpty() ? 0 : positions.get(positions.size() - 1).epoch();
  }

  /** Returns whether the latest recorded primary is that of {@code epoch}, with {@code tail}. */
  public boolean endsWithEpoch(long epoch, Position tail) {
    return getLastEpoch() == epoch
        && positions.size() > 1
        && positions.get(positions.size() - 2).equals(tail);
  }

  /**
   * Returns whether no epoch after that of {@code record} has begun to accept writes, since none is
   * recorded.
   */
  public boolean isInLastWritingEpoch(Position record) {
    return !positions.isEmpty() && record.epoch() >= getLastEpoch();
  }

  /** Adds {@code epoch}, whose primary inherited the records through {@code tail}. */
  EpochBoundaries withEpoch(long epoch, Position tail, int maxLength) {
    List<Position> next = new ArrayList<>();
    // Otherwise it is unknown what the primary of the tail's epoch had inherited.
    if (positions.stream().anyMatch(position -> position.epoch() == tail.epoch())) {
      positions.stream().filter(position -> position.epoch() < tail.epoch()).forEach(next::add);
    }
    next.add(tail);
    next.add(new Position(epoch, tail.sequence() + 1));
    return new EpochBoundaries(
        List.copyOf(next.subList(Math.max(0, next.size() - maxLength), next.size())));
  }

  /**
   * Returns whether {@link #isInherited} decides {@code record}. A later primary may have inherited
   * more, but commits only once all of its copies have a record of its epoch. The boundaries thus
   * apply unless {@code highestTail}, of all surviving disks, has a later epoch.
   */
  public boolean coversRecord(Position record, Position highestTail) {
    return record.epoch() < getLastEpoch()
        && highestTail.epoch() <= getLastEpoch()
        && record.epoch() >= positions.get(0).epoch();
  }

  public boolean isInherited(Position record) {
    return positions.stream()
        .anyMatch(end -> end.epoch() == record.epoch() && !record.isAfter(end));
  }
}

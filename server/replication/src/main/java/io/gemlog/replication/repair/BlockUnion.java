package io.gemlog.replication.repair;

import io.gemlog.replication.Replica;
import io.gemlog.replication.ReplicationContext;
import io.gemlog.replication.recovery.StoredInterval;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.ShardStorage.DamagedRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Repairs all damaged ranges of a replica although no server can supply one of them without a gap.
 * It stores what the intact blocks of every server have of them, and retires the ranges if the
 * storage then proves that it lacks nothing. Otherwise the copies stay, so that a later salvage
 * keeps them. Owned by the loop.
 */
final class BlockUnion implements PartialRepair.Listener, ShardStorage.Callback<Boolean> {
  private final ShardStorage storage;
  private final PartialRepair repair;
  private final PartialRepair.Listener listener;
  private final List<StoredInterval> intervals;
  private final List<DamagedRange> ranges;
  private final Deque<DamagedRange> remainingRanges;
  private boolean closed;

  /** {@code intervals} must include the local replica, whose damaged chunks have intact blocks. */
  BlockUnion(
      ReplicationContext context,
      Replica replica,
      List<StoredInterval> intervals,
      PartialRepair.Listener listener) {
    this.storage = replica.getStorage();
    this.repair = new PartialRepair(context, replica, /* salvaging= */ true, this);
    this.listener = listener;
    this.intervals = intervals;
    this.ranges = storage.getDamagedRanges();
    this.remainingRanges = new ArrayDeque<>(ranges);
  }

  void restoreNextRange() {
    if (remainingRanges.isEmpty()) {
      storage.checkRedundancy(ranges, this);
    } else {
      repair.restoreRange(remainingRanges.removeFirst().range(), intervals);
    }
  }

  void close() {
    closed = true;
    repair.close();
  }

  @Override
  public void onComplete() {
    restoreNextRange();
  }

  @Override
  public void onResult(Boolean redundant) {
    if (!redundant) {
      onFailure("the intact blocks of all servers lack a change");
    } else if (!closed) {
      ranges.forEach(range -> storage.repairRange(range, List.of()));
      listener.onComplete();
    }
  }

  @Override
  public void onUnavailable(String reason) {
    onFailure(reason);
  }

  @Override
  public void onFailure(String reason) {
    if (!closed) {
      listener.onFailure(reason);
    }
  }
}

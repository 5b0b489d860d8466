package io.gemlog.storage.merge;

import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.cluster.IndexSpace;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.GroupCommit;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.memtable.Memtables;
import io.gemlog.storage.state.LogMemory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Frees the space of trimmed entries and dropped shards, even on an otherwise idle server: one
 * interval checkpoints the resets and drops, and the next compacts. While space is low, an interval
 * lasts at most a second. Owned by the loop.
 */
public final class Reclaimer {
  private static final long SPACE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A run is rewritten if at least this fraction of it is obsolete. */
  private static final double MIN_OBSOLETE_FRACTION = 0.25;

  private static final double MIN_OBSOLETE_FRACTION_IF_LOW = 0.01;

  private final Memtables memtables;
  private final Store store;
  private final SpaceMonitor space;
  private final LogMemory logMemory;
  private final GroupCommit groupCommit;
  private final Compactor compactor;
  private boolean shardDropped;
  private boolean searching;
  private long searchedPosition = -1;
  private double searchedFraction;

  /** The gaps of each replica id at the last search for the sake of the log index. */
  private Map<Long, LiveRanges> searchedGaps = Map.of();

  public Reclaimer(
      Memtables memtables,
      Store store,
      SpaceMonitor space,
      LogMemory logMemory,
      GroupCommit groupCommit,
      Compactor compactor) {
    this.memtables = memtables;
    this.store = store;
    this.space = space;
    this.logMemory = logMemory;
    this.groupCommit = groupCommit;
    this.compactor = compactor;
  }

  public void scheduleIntervals(EventLoop loop, long intervalNanos) {
    loop.scheduleRepeatedly(intervalNanos, this::reclaimSpace);
    loop.scheduleRepeatedly(SPACE_CHECK_INTERVAL_NANOS, this::checkSpace);
  }

  public void markShardDropped() {
    shardDropped = true;
  }

  private void checkSpace() {
    space.startMeasurement();
    groupCommit.resumeCheckpoint();
    beginDueEviction();
    if (compactor.indexes.isRepairDue() && groupCommit.hasRoomForFlush()) {
      groupCommit.requestCheckpoint();
    }
    if (isSpaceLow()) {
      reclaimSpace();

    } else {
      compactor.startDueWork(); // Reads alone can make a merge due.
    }
  }

  private boolean isSpaceLow() {
    return space.getSpace() != DiskSpace.AMPLE;
  }

  private void beginDueEviction() {
    if (compactor.indexes.evictor.tryBeginEviction(store.getCheckpoint())) {
      groupCommit.requestCheckpoint();
    }
  }

  /**
   * Returns whether the log index is full, and a shard that shares runs was dropped since this last
   * returned true. Its logs leave the index only when those runs are rewritten.
   */
  private boolean tryRecordNewGaps() {
    if (logMemory.getIndexSpace() == IndexSpace.AMPLE) {
      return false;
    }
    Map<Long, LiveRanges> gaps = new HashMap<>(store.getCheckpoint().image().getLiveRanges());
    gaps.values().removeIf(ranges -> ranges.gaps().isEmpty());
    boolean hasNewGap = !searchedGaps.entrySet().containsAll(gaps.entrySet());
    searchedGaps = gaps;
    return hasNewGap;
  }

  private void reclaimSpace() {
    beginDueEviction();
    if ((shardDropped || memtables.getActive().hasReset()) && groupCommit.hasRoomForFlush()) {
      shardDropped = false;
      groupCommit.requestCheckpoint();
    }
    long position = store.getCheckpoint().image().disk().logPosition();
    boolean freesIndex = !searching && tryRecordNewGaps();
    double fraction =
        isSpaceLow() || freesIndex ? MIN_OBSOLETE_FRACTION_IF_LOW : MIN_OBSOLETE_FRACTION;
    compactor.properties.reclaimSpace(fraction);
    if (!searching && (freesIndex || position > searchedPosition || fraction < searchedFraction)) {
      searching = true;
      searchedPosition = position;
      searchedFraction = fraction;
      compactor.searchRuns(
          checkpoint -> GarbageEstimator.findObsoleteRuns(checkpoint, fraction),
          rewrites -> {
            searching = false;
            rewrites.forEach(compactor::addRewrite);
          });
    } else {
      compactor.startDueWork();
    }
  }
}

package io.gemlog.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.LongArrayQueue;

/** The reads of one shard that wait for confirmation, in the order of their rounds. */
final class ReadQueue {

  private final ReadConfirmer confirmer;
  private final ReplicaSet replicaSet;

  // In parallel queues, since an object per read would have left the CPU cache when it is needed.
  private final Deque<ReadCallback> reads = new ArrayDeque<>();
  private final LongArrayQueue rounds = new LongArrayQueue();
  private final LongArrayQueue arrivalTicks = new LongArrayQueue();

  private long lastRound;
  private long tickCount;
  private boolean registered;

  ReadQueue(ReadConfirmer confirmer, ReplicaSet replicaSet) {
    this.confirmer = confirmer;
    this.replicaSet = replicaSet;
  }

  void addRead(ReadCallback callback) {
    if (!registered) {
      registered = true;
      confirmer.addQueue(this);
    }
    lastRound = confirmer.getNextRound();
    reads.add(callback);
    rounds.offerLong(lastRound);
    arrivalTicks.offerLong(tickCount);
    confirmer.requestProgress();
  }

  boolean isEmpty() {
    return reads.isEmpty();
  }

  void requestProgress() {
    confirmer.requestProgress();
  }

  /**
   * Moves reads to {@code confirmed}, requests what the others need, and returns whether any
   * remain.
   */
  boolean confirmReads(long currentRound, long nowNanos, List<Object> confirmed) {
    if (!reads.isEmpty()) {
      long confirmedRound = replicaSet.confirmRound(lastRound, currentRound, nowNanos);
      while (!reads.isEmpty() && rounds.peekLong() <= confirmedRound) {
        removeFirstTimes();
        confirmed.add(reads.removeFirst());
      }
    }
    registered = !reads.isEmpty();
    return registered;
  }

  /**
   * Aborts the reads that have waited for {@code timeoutNanos}, which their clients repeat. They
   * would otherwise accumulate, and exhaust the quotas that they share with other shards.
   */
  void onTick(long timeoutNanos) {
    long expiredTick = ++tickCount - timeoutNanos / ReplicationSettings.TICK_NANOS;
    while (!reads.isEmpty() && arrivalTicks.peekLong() < expiredTick) {
      abortFirstRead();
    }
  }

  /** Returns for how long the oldest read has waited, to within a tick, or 0. */
  long getWaitNanos() {
    return reads.isEmpty()
        ? 0
        : (tickCount - arrivalTicks.peekLong()) * ReplicationSettings.TICK_NANOS;
  }

  void abortReads() {
    while (!reads.isEmpty()) {
      abortFirstRead();
    }
  }

  private void abortFirstRead() {
    removeFirstTimes();
    reads.removeFirst().onAborted();
  }

  private void removeFirstTimes() {
    rounds.pollLong();
    arrivalTicks.pollLong();
  }
}

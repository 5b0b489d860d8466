package io.gemlog.replication;

import java.util.ArrayDeque;
import java.util.Deque;

/** The reads of one shard that wait for confirmation, in the order of their rounds. */
final class ReadQueue {
  private record WaitingRead(long round, long arrivalTick, ReadCallback callback) {}

  private final ReadConfirmer confirmer;
  private final ReplicaSet replicaSet;
  private final Deque<WaitingRead> reads = new ArrayDeque<>();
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
    reads.add(new WaitingRead(confirmer.getNextRound(), tickCount, callback));
    confirmer.requestProgress();
  }

  boolean isEmpty() {
    return reads.isEmpty();
  }

  void requestProgress() {
    confirmer.requestProgress();
  }

  /**
   * Releases the confirmed reads, requests what the others need, and returns whether any remain.
   */
  boolean confirmReads(long currentRound, long nowNanos) {
    if (!reads.isEmpty()) {
      long confirmedRound =
          replicaSet.confirmRound(reads.getLast().round(), currentRound, nowNanos);
      while (!reads.isEmpty() && reads.getFirst().round() <= confirmedRound) {
        reads.removeFirst().callback().onConfirmed();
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
    while (!reads.isEmpty() && reads.getFirst().arrivalTick() < expiredTick) {
      reads.removeFirst().callback().onAborted();
    }
  }

  /** Returns for how long the oldest read has waited, to within a tick, or 0. */
  long getWaitNanos() {
    return reads.isEmpty()
        ? 0
        : (tickCount - reads.getFirst().arrivalTick()) * ReplicationSettings.TICK_NANOS;
  }

  void abortReads() {
    while (!reads.isEmpty()) {
      reads.removeFirst().callback().onAborted();
    }
  }
}

package io.gemlog.replication;

import java.util.ArrayDeque;
import java.util.Deque;

/** The reads of one shard that wait for confirmation, in the order of their rounds. */
final class ReadQueue {
  private record WaitingRead(long round, ReadCallback callback) {}

  private final ReadConfirmer confirmer;
  private final ReplicaSet replicaSet;
  private final Deque<WaitingRead> reads = new ArrayDeque<>();

  ReadQueue(ReadConfirmer confirmer, ReplicaSet replicaSet) {
    this.confirmer = confirmer;
    this.replicaSet = replicaSet;
  }

  void addRead(ReadCallback callback) {
    if (reads.isEmpty()) {
      confirmer.addQueue(this);
    }
    reads.add(new WaitingRead(confirmer.getNextRound(), callback));
    confirmer.requestProgress();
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
    return !reads.isEmpty();
  }

  void abortReads() {
    while (!reads.isEmpty()) {
      reads.removeFirst().callback().onAborted();
    }
  }
}

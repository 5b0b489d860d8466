package io.gemlog.replication;

import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbers the rounds that confirm reads, for all shards of a server. A read belongs to the round
 * after the last one started, so any confirmation of that round was requested after the read
 * arrived.
 */
final class ReadConfirmer {
  private final EventLoop loop;
  private final List<ReadQueue> waitingQueues = new ArrayList<>();
  private final DeferredTask confirmTask;
  private long nextRound = 1;

  ReadConfirmer(EventLoop loop) {
    this.loop = loop;
    this.confirmTask = new DeferredTask(loop, this::confirmReads);
  }

  long getNextRound() {
    return nextRound;
  }

  long startRound() {
    return nextRound++;
  }

  void addQueue(ReadQueue queue) {
    waitingQueues.add(queue);
  }

  /** Re-examines the waiting reads after the current batch of input. */
  void requestProgress() {
    if (!waitingQueues.isEmpty()) {
      confirmTask.request();
    }
  }

  private void confirmReads() {
    long round = startRound();
    long nowNanos = loop.getNanoTime();
    // A cast loads the read, which has left the CPU cache. In toArray, those misses overlap.
    List<Object> confirmed = new ArrayList<>();
    waitingQueues.removeIf(queue -> !queue.confirmReads(round, nowNanos, confirmed));
    for (ReadCallback read : confirmed.toArray(new ReadCallback[0])) {
      read.onConfirmed();
    }
  }
}

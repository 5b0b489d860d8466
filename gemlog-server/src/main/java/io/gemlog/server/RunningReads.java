package io.gemlog.server;

import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the storage reads that run for all connections together, and with them the memory of
 * results that no connection's buffer accounts for yet. Owned by the loop.
 */
final class RunningReads {
  private final Quota quota;
  private final SequencedSet<QueryScheduler> waitingSchedulers = new LinkedHashSet<>();
  private final DeferredTask resumeTask;

  RunningReads(EventLoop loop, Quota quota) {
    this.quota = quota;
    this.resumeTask = new DeferredTask(loop, this::resumeSchedulers);
  }

  /** Counts a read, or returns false and resumes {@code scheduler} later, in its turn. */
  boolean tryStart(QueryScheduler scheduler) {
    boolean started = quota.tryAcquire();
    if (!started) {
      waitingSchedulers.add(scheduler);
    }
    return started;
  }

  void finishRead() {
    quota.release(1);
    if (!waitingSchedulers.isEmpty()) {
      resumeTask.request();
    }
  }

  private void resumeSchedulers() {
    while (!waitingSchedulers.isEmpty() && !quota.isExhausted()) {
      waitingSchedulers.removeFirst().runWaitingTasks();
    }
  }
}

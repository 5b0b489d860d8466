package io.gemlog.client;

import io.gemlog.runtime.EventLoop;

/** Runs a task once, at the earliest time requested since its last run. Owned by the loop. */
final class Alarm {
  private static final long UNSET = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Runnable task;
  private long dueNanos = UNSET;

  Alarm(EventLoop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  boolean isSet() {
    return dueNanos != UNSET;
  }

  void setNoLaterThan(long timeNanos) {
    if (timeNanos < dueNanos) {
      dueNanos = timeNanos;
      loop.schedule(Math.max(0, timeNanos - loop.getNanoTime()), () -> runIfDue(timeNanos));
    }
  }

  void cancel() {
    dueNanos = UNSET;
  }

  private void runIfDue(long timeNanos) {
    if (dueNanos == timeNanos) {
      dueNanos = UNSET;
      task.run();
    }
  }
}

package io.gemlog.bench.load;

import java.util.concurrent.atomic.LongAdder;

/** The incomplete operations of one kind that one pacer has started. Any thread completes them. */
final class OutstandingCount {
  private final int limit;
  private final LongAdder completedCount = new LongAdder();
  private long startedCount;

  /** Saves summing {@link #completedCount}, whose cache lines other threads write, each time. */
  private long cachedCompletedCount;

  OutstandingCount(int limit) {
    this.limit = limit;
  }

  /** Returns the number of operations started so far. */
  long recordStart() {
    return ++startedCount;
  }

  void recordCompletion() {
    completedCount.increment();
  }

  long getCount() {
    cachedCompletedCount = completedCount.sum();
    return startedCount - cachedCompletedCount;
  }

  boolean isAtLimit() {
    return startedCount - cachedCompletedCount >= limit && getCount() >= limit;
  }
}

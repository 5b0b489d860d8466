package io.gemlog.storage.io;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Measures for how long a worker has had tasks without making progress. Owned by the loop. */
public final class StallTimer {
  /** Reading this much is progress, also within one long task. */
  private static final int READ_STEP_BYTES = 1 << 20;

  /** A shorter read counts as this much, for its seek. */
  private static final int MIN_READ_BYTES = 32 << 10;

  private static final ScopedValue<LongAdder> TASK_READ_BYTES = ScopedValue.newInstance();

  private final LongAdder readBytes = new LongAdder();
  private long readStepCount;
  private int pendingCount;
  private long progressNanos;

  /** Counts a read for the timer of the calling worker's task, if it has one. */
  public static void recordRead(int bytes) {
    if (TASK_READ_BYTES.isBound()) {
      TASK_READ_BYTES.get().add(Math.max(bytes, MIN_READ_BYTES));
    }
  }

  /** Runs {@code task} on the calling worker, and counts its reads. */
  <T> T runTask(Supplier<T> task) {
    return ScopedValue.where(TASK_READ_BYTES, readBytes).call(task::get);
  }

  void recordSubmission(long nowNanos) {
    if (pendingCount++ == 0) {
      progressNanos = nowNanos;
    }
  }

  void recordCompletion(long nowNanos) {
    pendingCount--;
    progressNanos = nowNanos;
  }

  void recordProgress(long nowNanos) {
    progressNanos = nowNanos;
  }

  long getStallNanos(long nowNanos) {
    long stepCount = readBytes.sum() / READ_STEP_BYTES;
    if (stepCount != readStepCount) {
      readStepCount = stepCount;
      recordProgress(nowNanos);
    }
    return pendingCount == 0 ? 0 : nowNanos - progressNanos;
  }
}

package io.gemlog.replication.peer;

import java.util.concurrent.TimeUnit;

/** Tracks how long something that keeps failing must stay healthy before it is trusted again. */
final class ReadmissionBackoff {
  private static final int MAX_DOUBLINGS = 5;

  /** Earlier failures are forgotten after this much health beyond the current delay. */
  private static final long FORGET_AFTER_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final long firstDelayNanos;
  private final long secondDelayNanos;
  private int failureCount;
  private long delayNanos;
  private long lastFailingNanos;

  /** The delay doubles with each failure after the second. */
  ReadmissionBackoff(long firstDelayNanos, long secondDelayNanos) {
    this.firstDelayNanos = firstDelayNanos;
    this.secondDelayNanos = secondDelayNanos;
  }

  /** Records that the failure is present now. It counts anew only after a readmission. */
  void recordFailing(long nowNanos) {
    long healthyNanos = nowNanos - lastFailingNanos;
    if (isAdmitted(nowNanos)) {
      failureCount = healthyNanos > delayNanos + FORGET_AFTER_NANOS ? 1 : failureCount + 1;
      delayNanos =
          failureCount == 1
              ? firstDelayNanos
              : secondDelayNanos << Math.min(failureCount - 2, MAX_DOUBLINGS);
    }
    lastFailingNanos = nowNanos;
  }

  boolean isAdmitted(long nowNanos) {
    return nowNanos - lastFailingNanos >= delayNanos;
  }
}

package io.gemlog.client;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one shard's queue of writes rejects new ones. Owned by the loop. See
 * journal/overload.md.
 *
 * <p>A queue is overloaded if it keeps completing writes while others wait for more than a check
 * interval. Its rate is then the servers' capacity, which gives the wait of a new write. Neither a
 * burst nor an outage qualifies, so their writes keep the whole timeout.
 */
final class OverloadGuard {
  static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The first such interval may contain the end of an outage, and understate the rate. */
  private static final int MIN_SATURATED_CHECKS = 2;

  /** The limit outlasts the saturation, which it ends itself, by this many checks. */
  static final int OVERLOADED_CHECKS = 10;

  /** A write may expect to wait for this fraction of its timeout. */
  private static final int TIMEOUT_DIVISOR = 4;

  /** The rate of a shorter queue is too uncertain. */
  private static final int MIN_QUEUED_COUNT = 16;

  private int completedCount;
  private int saturatedChecks;
  private int remainingOverloadedChecks;
  private double completedPerCheck;

  void recordCompletion() {
    completedCount++;
  }

  /** Ends an interval. {@code delayed} says whether a write has waited for all of it. */
  void endInterval(boolean delayed) {
    if (!delayed) {
      saturatedChecks = 0;
      remainingOverloadedChecks = Math.max(0, remainingOverloadedChecks - 1);
    } else if (completedCount > 0) {
      if (isOverloaded() || ++saturatedChecks >= MIN_SATURATED_CHECKS) {
        completedPerCheck =
            isOverloaded() ? (completedPerCheck + completedCount) / 2 : completedCount;
        remainingOverloadedChecks = OVERLOADED_CHECKS;
      }
    }
    completedCount = 0;
  }

  boolean isOverloaded() {
    return remainingOverloadedChecks > 0;
  }

  /** Returns why to reject the last of {@code queuedCount} writes while overloaded, or null. */
  @Nullable String findRejection(int queuedCount, long timeoutNanos) {
    long waitNanos = (long) (queuedCount / completedPerCheck * CHECK_INTERVAL_NANOS);
    if (queuedCount <= MIN_QUEUED_COUNT
        || waitNanos <= Math.max(timeoutNanos / TIMEOUT_DIVISOR, CHECK_INTERVAL_NANOS)) {
      return null;
    }
    return "the shard is overloaded: expectedWaitMillis="
        + TimeUnit.NANOSECONDS.toMillis(waitNanos)
        + " exceeds a quarter of timeoutMillis="
        + TimeUnit.NANOSECONDS.toMillis(timeoutNanos);
  }
}

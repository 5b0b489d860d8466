package io.gemlog.client;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one shard's queue of writes rejects new ones. Owned by the loop. See
 * journal/overload.md.
 *
 * <p>A queue is saturated during an interval if it completes only writes that it held at the start.
 * Its rate is then the servers' capacity, which gives the wait of a new write. A short burst or an
 * outage does not saturate enough intervals, so their writes keep the whole timeout.
 */
final class OverloadGuard {
  /** A shorter queue needs no guard, and its rate is too uncertain. */
  static final int MIN_QUEUED_COUNT = 16;

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MIN_SATURATED_INTERVALS = 4;
  private static final double DECAY_FACTOR = 0.75;

  /** The limit outlasts the saturation, which it may have ended itself, by this long. */
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A write may expect to wait for this fraction of its timeout. */
  private static final int TIMEOUT_DIVISOR = 4;

  private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long newestId;
  private long intervalStartNanos;
  private long intervalStartId;
  private int completedCount;
  private int saturatedIntervals;
  private long limitEndNanos;

  // Decaying sums over the saturated intervals.
  private double saturatedNanos;
  private double saturatedCompletions;

  void recordCompletion(long id, long nowNanos) {
    completedCount++;
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    saturatedIntervals = id <= intervalStartId ? saturatedIntervals + 1 : 0;
    // The first interval may contain an outage, and understate the rate.
    if (saturatedIntervals > 1) {
      saturatedNanos = DECAY_FACTOR * saturatedNanos + elapsedNanos;
      saturatedCompletions = DECAY_FACTOR * saturatedCompletions + completedCount;
    }
    if (saturatedIntervals >= MIN_SATURATED_INTERVALS) {
      limitEndNanos = nowNanos + LIMIT_NANOS;
    }
    intervalStartNanos = nowNanos;
    intervalStartId = newestId;
    completedCount = 0;
  }

  /** Notes a new write, the last of {@code queuedCount}, and returns why to reject it, or null. */
  @Nullable String checkWrite(long id, int queuedCount, long nowNanos, long deadlineNanos) {
    newestId = id;
    if (nowNanos >= limitEndNanos) {
      return null;
    }
    long timeoutNanos = deadlineNanos - nowNanos;
    long waitNanos = (long) (queuedCount * saturatedNanos / saturatedCompletions);
    if (waitNanos <= Math.max(timeoutNanos / TIMEOUT_DIVISOR, MIN_WAIT_NANOS)) {
      return null;
    }
    return "the shard is overloaded: expectedWaitMillis="
        + TimeUnit.NANOSECONDS.toMillis(waitNanos)
        + " exceeds a quarter of timeoutMillis="
        + TimeUnit.NANOSECONDS.toMillis(timeoutNanos);
  }
}

package io.gemlog.client;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one shard's queue of writes, or of reads, rejects new ones. Owned by the loop. See
 * journal/overload.md.
 *
 * <p>A queue is saturated during an interval if it completes only requests that it held at the
 * start. Its rate is then the servers' capacity, which gives the wait of a new request. The limit
 * applies after a second of saturation, once requests have really waited for that long. Short
 * bursts and outages thus keep the whole timeout.
 */
final class OverloadGuard {
  /** A shorter queue needs no guard, and its rate is too uncertain. */
  private static final int MIN_QUEUED_COUNT = 16;

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MIN_SATURATED_INTERVALS = 4;
  private static final double DECAY_FACTOR = 0.75;

  /** The limit outlasts the saturation, which it may have ended itself, by this long. */
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Rejections begin when a request would wait for this share of its timeout. */
  private static final double FIRST_REJECTION_SHARE = 0.75;

  /** From then on, a request may wait for this share. */
  private static final double LATER_REJECTION_SHARE = 0.25;

  private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LongSupplier nanoClock;

  /** The newest id at the start of the current interval, and at the start of those before it. */
  private final long[] intervalStartIds = new long[MIN_SATURATED_INTERVALS];

  private long newestId;
  private long intervalStartNanos;

  private int completedCount;
  private int saturatedIntervals;
  private long limitEndNanos;

  /**
   * A queue may keep about its length when the limit began, which a caller's window may explain. It
   * is 0 from the first rejection on.
   */
  private int toleratedCount;

  // Decaying sums over the saturated intervals.
  private double saturatedNanos;
  private double saturatedCompletions;

  OverloadGuard(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  void recordCompletion(long id, int queuedCount) {
    completedCount++;
    if (queuedCount >= MIN_QUEUED_COUNT
        && nanoClock.getAsLong() - intervalStartNanos >= INTERVAL_NANOS) {
      endInterval(id, queuedCount, nanoClock.getAsLong());
    }
  }

  private void endInterval(long id, int queuedCount, long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    saturatedIntervals = id <= intervalStartIds[0] ? saturatedIntervals + 1 : 0;
    // The first interval may contain an outage, and understate the rate.
    if (saturatedIntervals > 1) {
      saturatedNanos = DECAY_FACTOR * saturatedNanos + elapsedNanos;
      saturatedCompletions = DECAY_FACTOR * saturatedCompletions + completedCount;
    }
    if (saturatedIntervals >= MIN_SATURATED_INTERVALS
        && id <= intervalStartIds[MIN_SATURATED_INTERVALS - 1]) {
      toleratedCount = nowNanos < limitEndNanos ? toleratedCount : queuedCount + queuedCount / 4;
      limitEndNanos = nowNanos + LIMIT_NANOS;
    }
    intervalStartNanos = nowNanos;
    System.arraycopy(intervalStartIds, 0, intervalStartIds, 1, intervalStartIds.length - 1);
    intervalStartIds[0] = newestId;
    completedCount = 0;
  }

  /**
   * Notes a new request, the last of {@code queuedCount}, and returns why to reject it, or null.
   */
  @Nullable String checkRequest(long id, int queuedCount, long deadlineNanos) {
    newestId = id;
    if (queuedCount <= Math.max(MIN_QUEUED_COUNT, toleratedCount)
        || nanoClock.getAsLong() >= limitEndNanos) {
      return null;
    }
    long timeoutNanos = deadlineNanos - nanoClock.getAsLong();
    long waitNanos = (long) (queuedCount * saturatedNanos / saturatedCompletions);
    double share = toleratedCount == 0 ? LATER_REJECTION_SHARE : FIRST_REJECTION_SHARE;
    if (waitNanos <= Math.max((long) (share * timeoutNanos), MIN_WAIT_NANOS)) {
      return null;
    }
    // The caller has no fixed window, and requests that time out must not end the limit.
    toleratedCount = 0;
    limitEndNanos = nanoClock.getAsLong() + LIMIT_NANOS;
    return "the shard is overloaded: expectedWaitMillis="
        + TimeUnit.NANOSECONDS.toMillis(waitNanos)
        + " is too long for timeoutMillis="
        + TimeUnit.NANOSECONDS.toMillis(timeoutNanos);
  }
}

package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.TimeUnit;

/**
 * The bytes of writes that may be unacknowledged at one shard. The primary's credit bounds what it
 * holds, so the limit is that credit plus the bytes on the link. The credit approaches the limit by
 * doubling per round trip, and halves after a refusal, which keeps the wasted attempts proportional
 * to the useful ones. Owned by the loop. See journal/Z1-shedding-on-a-long-link.md.
 */
final class WriteCredit {
  /** What a client may send to a primary before its first result. */
  static final int INITIAL_CREDIT_BYTES = 256 << 10;

  /** The bytes on the link reach a primary that stalls, so they stay within this many credits. */
  private static final long MAX_LINK_CREDITS = 15;

  /** A round trip above this share of the timeout may be a queue in the network, and is cut. */
  private static final int ROUND_TRIP_TIMEOUT_DIVISOR = 4;

  private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A shorter round trip can be the primary's own input queue, which its credit must bound. */
  private static final long MIN_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** An overload ends after this long without a timeout or a rejection. */
  private static final long OVERLOAD_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** In an overload, a write that has waited for this share of its timeout is rejected. */
  private static final int WAIT_TIMEOUT_DIVISOR = 4;

  /** In an overload, a write needs at least this much time to be sent. */
  private static final long SUFFICIENT_REMAINING_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  private static final int OVERLOAD_GROWTH_DIVISOR = 16;

  private long creditBytes = INITIAL_CREDIT_BYTES;

  // The acknowledged bytes of the current round trip, and those per round trip before it.
  private long periodStartNanos;
  private long periodBytes;
  private long previousPeriodBytes;

  private long overloadEndNanos = Long.MIN_VALUE;

  /** Whether the credit has proved too high in the latest overload. */
  private boolean congested;

  boolean admitsAttempt(long attemptBytes) {
    return attemptBytes <= creditBytes;
  }

  void recordResult(WriteRequest write, int primaryCreditBytes, long pingNanos, long nowNanos) {
    long linkBytes =
        pingNanos < MIN_ROUND_TRIP_NANOS
            ? 0
            : Math.min(
                updateLinkBytes(write, pingNanos, nowNanos), MAX_LINK_CREDITS * primaryCreditBytes);
    long growthBytes =
        write.getSizeBytes()
            / (congested && nowNanos < overloadEndNanos ? OVERLOAD_GROWTH_DIVISOR : 1);
    creditBytes = Math.min(creditBytes + growthBytes, primaryCreditBytes + linkBytes);
  }

  private long updateLinkBytes(WriteRequest write, long pingNanos, long nowNanos) {
    long maxRoundTripNanos =
        Math.min(MAX_ROUND_TRIP_NANOS, getTimeoutNanos(write) / ROUND_TRIP_TIMEOUT_DIVISOR);
    long roundTripNanos = Math.min(pingNanos, maxRoundTripNanos);
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos > roundTripNanos) {
      previousPeriodBytes = (long) ((double) periodBytes * roundTripNanos / elapsedNanos);
      periodStartNanos = nowNanos;
      periodBytes = 0;
    }
    periodBytes += write.getSizeBytes();
    return Math.max(periodBytes, previousPeriodBytes);
  }

  void recordFirstRefusal(long attemptBytes) {
    creditBytes = attemptBytes / 2;
  }

  /** A final refusal costs the queue a round trip, and is no sign of overload. */
  void recordFinalRefusal(WriteRequest write) {
    creditBytes += creditBytes < INITIAL_CREDIT_BYTES ? write.getSizeBytes() : 0;
  }

  /** Notes that an attempt timed out while other writes were waiting. */
  void recordAttemptTimeout(WriteRequest write, long nowNanos) {
    extendOverload(nowNanos);
    if (!isLate(write, requireNonNull(write.marker).sentAtNanos(), SUFFICIENT_REMAINING_NANOS)) {
      // It timed out in a queue of the link or the primary, which this credit had permitted.
      congested = true;
      creditBytes =
          Math.max(Math.min(creditBytes, INITIAL_CREDIT_BYTES), creditBytes - write.getSizeBytes());
    }
  }

  void extendOverload(long nowNanos) {
    congested &= nowNanos < overloadEndNanos;
    overloadEndNanos = nowNanos + OVERLOAD_LIFETIME_NANOS;
  }

  /** Returns the time that an attempt needs before its deadline, which is 0 without an overload. */
  long getMarginNanos(long nowNanos) {
    return nowNanos < overloadEndNanos ? SUFFICIENT_REMAINING_NANOS : 0;
  }

  /** Returns whether {@code write} has waited, and has less than {@code marginNanos} left. */
  static boolean isLate(WriteRequest write, long sendNanos, long marginNanos) {
    return write.deadlineNanos - sendNanos < marginNanos
        && sendNanos - write.queuedAtNanos > getTimeoutNanos(write) / WAIT_TIMEOUT_DIVISOR;
  }

  /** Prepares for another primary or connection. */
  void resetLimits() {
    creditBytes = Math.max(creditBytes, INITIAL_CREDIT_BYTES);
    endOverload();
  }

  void endOverload() {
    overloadEndNanos = Long.MIN_VALUE;
  }

  private static long getTimeoutNanos(WriteRequest write) {
    return Math.max(0, write.deadlineNanos - write.queuedAtNanos);
  }
}

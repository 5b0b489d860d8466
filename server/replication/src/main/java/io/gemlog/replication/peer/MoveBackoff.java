package io.gemlog.replication.peer;

import java.util.concurrent.TimeUnit;

/**
 * Delays further planned moves to a server whose disk a move has filled. Cancelling that move frees
 * the space, so it would otherwise start again. Owned by the loop.
 */
final class MoveBackoff {
  private static final long FIRST_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final long MAX_DELAY_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final int DELAY_FACTOR = 4;

  /** The delay ends early when the headroom exceeds the insufficient one by this fraction. */
  private static final int GROWTH_DIVISOR = 4;

  /** The most headroom with which a move has copied a page since the last failure, or 0. */
  private long peakHeadroomBytes;

  private long insufficientHeadroomBytes;
  private long failureNanos;
  private long delayNanos;

  void recordPage(long headroomBytes) {
    peakHeadroomBytes = Math.max(peakHeadroomBytes, headroomBytes);
  }

  /** Records that a move lacks space. It counts only if a move has copied a page. */
  void recordFailure(long nowNanos) {
    if (peakHeadroomBytes > 0) {
      insufficientHeadroomBytes = peakHeadroomBytes;
      peakHeadroomBytes = 0;
      failureNanos = nowNanos;
      delayNanos = Math.clamp(DELAY_FACTOR * delayNanos, FIRST_DELAY_NANOS, MAX_DELAY_NANOS);
    }
  }

  boolean isDelayed(long headroomBytes, long nowNanos) {
    return delayNanos > 0
        && nowNanos - failureNanos < delayNanos
        && headroomBytes - insufficientHeadroomBytes < insufficientHeadroomBytes / GROWTH_DIVISOR;
  }
}

package io.gemlog.replication.control;

/**
 * A Unix time that has certainly been reached, carried on by the monotonic clock. Timestamps and
 * tokens never use an earlier one, so wall clocks that fall behind neither age an entry nor revive
 * a token. Owned by the loop. See journal/time-bounds.md.
 */
final class TimeFloor {
  /** Until its next update, the floor yields to the wall clocks for at most this long. */
  private static final long MAX_SLEW_INTERVAL_MILLIS = 1_000;

  /** The floor less the monotonic time. */
  private long offsetMillis = Long.MIN_VALUE;

  private long slewedMillis;

  /** Returns the floor less the monotonic time, or {@link Long#MIN_VALUE} while it is unknown. */
  long getOffsetMillis() {
    return offsetMillis;
  }

  /** Notes that {@code reachedMillis}, which is 0 if it is unknown, is not in the future. */
  void raiseFloor(long reachedMillis, long monotonicMillis) {
    if (reachedMillis > 0) {
      offsetMillis = Math.max(offsetMillis, reachedMillis - monotonicMillis);
    }
  }

  /**
   * Advances at half speed while slightly ahead of the wall clocks. That absorbs their small
   * corrections, and a monotonic clock that runs up to twice too fast.
   */
  void slewToward(long wallOffsetMillis, long monotonicMillis) {
    long elapsedMillis = Math.min(monotonicMillis - slewedMillis, MAX_SLEW_INTERVAL_MILLIS);
    slewedMillis = monotonicMillis;
    if (offsetMillis > wallOffsetMillis
        && offsetMillis - wallOffsetMillis <= TimeLimit.MAX_STEP_MILLIS) {
      offsetMillis = Math.max(wallOffsetMillis, offsetMillis - Math.ceilDiv(elapsedMillis, 2));
    }
  }
}

package io.gemlog.replication.control;

import java.util.concurrent.TimeUnit;

/**
 * The latest Unix time that can have been reached: a time that the controllers have stored, plus
 * what the monotonic clock has advanced since. Deletions never use a later one, so a jump of most
 * wall clocks deletes nothing. Owned by the loop. See journal/cluster-clock.md.
 */
final class TimeLimit {
  /** Covers the age of the stored time, a short outage of all nodes, and drift. */
  static final long MAX_STEP_MILLIS = TimeUnit.MINUTES.toMillis(2);

  /** Steps take at most this part of the monotonic time, so that small ones do not add up. */
  private static final long STEP_RATE_DIVISOR = 100;

  private boolean known;

  /** The limit less the monotonic time. */
  private long offsetMillis;

  /** The monotonic time through which the steps so far have used the budget of steps. */
  private long stepBudgetUsedUntilMillis = Long.MIN_VALUE;

  /** Notes that {@code storedMillis}, which is 0 if nothing is stored, is not in the future. */
  void raiseLimit(long storedMillis, long monotonicMillis) {
    if (storedMillis > 0 && (!known || storedMillis - monotonicMillis > offsetMillis)) {
      known = true;
      offsetMillis = storedMillis - monotonicMillis;
    }
  }

  /** Returns {@code wallMillis} if it is plausible, or else the limit, which is 0 while unknown. */
  long limitTime(long wallMillis, long monotonicMillis) {
    if (!known) {
      return 0;
    }
    long stepMillis = wallMillis - monotonicMillis - offsetMillis;
    if (stepMillis > 0 && stepMillis <= MAX_STEP_MILLIS) {
      long usedUntilMillis =
          Math.max(stepBudgetUsedUntilMillis, monotonicMillis - MAX_STEP_MILLIS * STEP_RATE_DIVISOR)
              + stepMillis * STEP_RATE_DIVISOR;
      if (usedUntilMillis <= monotonicMillis) {
        stepBudgetUsedUntilMillis = usedUntilMillis;
        offsetMillis += stepMillis;
      }
    }
    return Math.min(wallMillis, monotonicMillis + offsetMillis);
  }
}

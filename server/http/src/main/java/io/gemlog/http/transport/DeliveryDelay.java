package io.gemlog.http.transport;

import java.util.concurrent.TimeUnit;

/**
 * How long a delivery waits for further messages to its socket. A write costs the same for one
 * message as for several, so the delay grows while writes take much of a loop that lacks CPU time.
 * Otherwise it is 0. Owned by the loop. See journal/tabs-per-core.md.
 */
final class DeliveryDelay {
  static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long STEP_NANOS = MAX_NANOS / 8;

  /** The share of its cores beyond which the process counts as short of CPU time. */
  private static final double BUSY_PROCESS_SHARE = 0.85;

  // The shares of the loop's time in writes that justify a delay, in a busy process and in any.
  private static final double MIN_WRITE_SHARE = 0.08;
  private static final double MAX_WRITE_SHARE = 0.35;

  private long nanos;

  long getNanos() {
    return nanos;
  }

  /** Takes the shares of the time since the previous call. */
  void adjust(double processShare, double writeShare) {
    boolean grows =
        writeShare > (processShare > BUSY_PROCESS_SHARE ? MIN_WRITE_SHARE : MAX_WRITE_SHARE);
    nanos = Math.clamp(nanos + (grows ? STEP_NANOS : -STEP_NANOS), 0, MAX_NANOS);
  }
}

package io.gemlog.server;

import io.gemlog.protocol.message.ClientMessage.RequestCredit;
import io.gemlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Sizes the {@link RequestCredit} of every client connection, so that their input waits for the
 * loop for about {@link #TARGET_DELAY_NANOS}. The rest of an overload then waits in the clients,
 * which can still reject it, and their pings are answered in time. Owned by the loop. See
 * journal/overload.md.
 */
final class CreditController {
  /** Lets each connection's requests share a system call, and is far below a ping's timeout. */
  static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long INTERVAL_NANOS = TARGET_DELAY_NANOS;

  /** Below this delay, the credit doubles in each interval, and then ends. */
  private static final long IDLE_DELAY_NANOS = TARGET_DELAY_NANOS / 4;

  /** A change takes effect only after the delay, so larger steps would oscillate. */
  private static final double MAX_STEP_FACTOR = 1.25;

  /** A credit that needs a smaller factor than this is computed anew. */
  private static final double RESTART_FACTOR = 0.5;

  /** The credits add up to at least this, since a loop can also be late for other reasons. */
  private static final int MIN_TOTAL_COUNT = 256;

  private final EventLoop loop;
  private final Runnable intervalTask = this::endInterval;
  private double credit = RequestCredit.UNLIMITED;
  private int roundedCredit = RequestCredit.UNLIMITED;
  private boolean measuring;
  private boolean wasLate;
  private long intervalNumber = 1;
  private long intervalStartNanos;
  private long delaySumNanos;
  private int requestCount;
  private int connectionCount;

  CreditController(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the number of writes and reads that each connection may have unanswered. */
  int getCredit() {
    return roundedCredit;
  }

  /**
   * Counts a request whose input has waited for {@code delayNanos}, and returns the {@code
   * lastIntervalNumber} for the next one of its connection.
   */
  long recordRequest(long delayNanos, long lastIntervalNumber) {
    if (!measuring) {
      if (delayNanos < IDLE_DELAY_NANOS) {
        return 0;
      }
      measuring = true;
      startInterval();
    }
    delaySumNanos += delayNanos;
    requestCount++;
    connectionCount += lastIntervalNumber == intervalNumber ? 0 : 1;
    return intervalNumber;
  }

  private void startInterval() {
    intervalStartNanos = loop.getNanoTime();
    loop.schedule(INTERVAL_NANOS, intervalTask);
  }

  private void endInterval() {
    long delayNanos = delaySumNanos / Math.max(1, requestCount);
    boolean late = delayNanos > TARGET_DELAY_NANOS;
    boolean idle = delayNanos < IDLE_DELAY_NANOS;
    if (idle) {
      credit =
          credit > Math.max(requestCount, MIN_TOTAL_COUNT) ? RequestCredit.UNLIMITED : 2 * credit;
    } else if (roundedCredit != RequestCredit.UNLIMITED || (late && wasLate)) {
      // One late interval may be a pause, or the backlog of a failover.
      adjustCredit(delayNanos, loop.getNanoTime() - intervalStartNanos);
    }
    roundedCredit = (int) Math.max(1, Math.round(credit));
    wasLate = late;
    intervalNumber++;
    delaySumNanos = 0;
    requestCount = 0;
    connectionCount = 0;
    measuring = !idle || roundedCredit != RequestCredit.UNLIMITED;
    if (measuring) {
      startInterval();
    }
  }

  private void adjustCredit(long delayNanos, long elapsedNanos) {
    // A round takes as long as the delay, so one interval may see few of the waiting connections.
    double waitingCount = connectionCount * Math.max(1, (double) delayNanos / elapsedNanos);
    double factor = (double) TARGET_DELAY_NANOS / delayNanos;
    credit *= Math.clamp(factor, 1 / MAX_STEP_FACTOR, MAX_STEP_FACTOR);
    if (roundedCredit == RequestCredit.UNLIMITED || factor < RESTART_FACTOR) {
      // By Little's law.
      credit =
          Math.min(
              credit, requestCount * (double) TARGET_DELAY_NANOS / elapsedNanos / waitingCount);
    }
    credit =
        Math.clamp(
            credit,
            Math.max(1, MIN_TOTAL_COUNT / waitingCount),
            Math.max(requestCount, MIN_TOTAL_COUNT));
  }
}

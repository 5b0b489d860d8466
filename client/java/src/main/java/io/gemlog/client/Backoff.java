package io.gemlog.client;

import io.gemlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Retry delays that grow by a quarter each time, so that a retry follows the end of an outage
 * within about a quarter of its length. Owned by the loop.
 */
final class Backoff {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private long delayNanos = MIN_DELAY_NANOS;
  private long retryNanos;

  Backoff(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the time of the next retry. A failure long after the last retry starts afresh. */
  long recordFailure() {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - retryNanos > MAX_DELAY_NANOS) {
      reset();
    }
    retryNanos = nowNanos + delayNanos - loop.getRandom().nextLong(delayNanos / 4);
    delayNanos = Math.min(delayNanos + delayNanos / 4, MAX_DELAY_NANOS);
    return retryNanos;
  }

  /** Makes the delay after the next failure at least {@code minDelayNanos}. */
  void raiseDelay(long minDelayNanos) {
    delayNanos = Math.max(delayNanos, minDelayNanos);
    retryNanos = loop.getNanoTime();
  }

  long getRetryNanos() {
    return retryNanos;
  }

  void reset() {
    delayNanos = MIN_DELAY_NANOS;
    retryNanos = 0;
  }
}

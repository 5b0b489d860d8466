package io.gemlog.replication.transfer;

import io.gemlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Spaces pages so that they keep to a rate. Owned by the loop. */
final class ByteBudget {
  /** Time spent waiting for a page counts towards its cost, up to this much. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;

  private final long bytesPerSecond;
  private long nextPageNanos;

  ByteBudget(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;

    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns the time until the next page may start, which is not positive if it may now. */
  long getDelayNanos() {
    return nextPageNanos - loop.getNanoTime();
  }

  /** Counts a page at {@code share} of the full rate. */
  void chargeBytes(long bytes, double share) {
    nextPageNanos =
        Math.max(nextPageNanos, loop.getNanoTime() - MAX_CREDIT_NANOS)
            + (long) (TimeUnit.SECONDS.toNanos(bytes) / (share * bytesPerSecond));
  }
}

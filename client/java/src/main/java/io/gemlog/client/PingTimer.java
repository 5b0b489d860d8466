package io.gemlog.client;

import java.util.concurrent.TimeUnit;

/**
 * Measures the round trip of one connection with pings, which pass a server's write queues. Owned
 * by the loop.
 */
final class PingTimer {
  /** A pong names no ping, so the pongs of unmeasured pings must arrive within this pause. */
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private boolean measuring;
  private long startNanos;
  private long nextStartNanos = Long.MIN_VALUE;
  private long latestSampleNanos;
  private long roundTripNanos;

  /** Returns whether the caller must send a ping now. */
  boolean tryStartMeasurement(long nowNanos) {
    if (measuring || nowNanos < nextStartNanos) {
      return false;
    }
    measuring = true;
    startNanos = nowNanos;
    return true;
  }

  void recordPong(long nowNanos) {
    if (measuring) {
      measuring = false;
      long sampleNanos = nowNanos - startNanos;
      // One long sample may be a pause of either process, so a second must confirm it.
      roundTripNanos = Math.min(sampleNanos, latestSampleNanos);
      latestSampleNanos = sampleNanos;
      nextStartNanos = nowNanos + (sampleNanos > 2 * roundTripNanos ? 0 : PAUSE_NANOS);
    }
  }

  void cancelMeasurement() {
    measuring = false;
  }

  /** Returns 0 before the second sample. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }
}

package io.gemlog.client;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures the round trip of one connection with pings, which pass a server's write queues. Owned
 * by the loop.
 */
final class PingTimer {
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final InputWindow window;

  /** That of the unanswered ping, or null. */
  private InputWindow.@Nullable Marker marker;

  // A pong names no ping, so only its order shows which one it responds to.
  private int unansweredCount;
  private int precedingCount;

  private long nextStartNanos = Long.MIN_VALUE;
  private long latestSampleNanos;
  private long roundTripNanos;

  PingTimer(InputWindow window) {
    this.window = window;
  }

  /** Returns whether the caller must send a ping now. A full window needs one without a pause. */
  boolean tryStartMeasurement(long nowNanos) {
    if (marker != null || (nowNanos < nextStartNanos && window.hasCapacity())) {
      return false;
    }
    marker = window.recordSent(0, nowNanos);
    precedingCount = unansweredCount;
    return true;
  }

  void recordPing() {
    unansweredCount++;
  }

  void recordPong(long nowNanos) {
    unansweredCount = Math.max(0, unansweredCount - 1);
    if (marker != null && precedingCount-- == 0) {
      window.recordResponse(marker, nowNanos);
      long sampleNanos = nowNanos - marker.sentAtNanos();
      marker = null;
      // One long sample may be a pause of either process, so a second must confirm it.
      roundTripNanos = Math.min(sampleNanos, latestSampleNanos);
      latestSampleNanos = sampleNanos;
      nextStartNanos = nowNanos + (sampleNanos > 2 * roundTripNanos ? 0 : PAUSE_NANOS);
    }
  }

  void cancelMeasurement() {
    unansweredCount = 0;
    marker = null;
  }

  /** Returns 0 before the second sample. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }
}

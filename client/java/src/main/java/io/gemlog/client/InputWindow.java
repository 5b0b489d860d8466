package io.gemlog.client;

import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes of writes that one server has yet to read to what it reads in {@code
 * TARGET_DELAY_NANOS}. The other writes wait in the client, where a rejection leaves no outcome
 * unknown. A response or a pong shows that the server has read everything before its request, so a
 * stalled shard does not occupy the window. Owned by the loop. See
 * journal/admission-under-overload.md.
 */
final class InputWindow {
  /** Far above a round trip, since the window grows by their ratio in each. */
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /**
   * A server that is overdue by this much gets nothing more, since the limit is out of date. One
   * retransmission by TCP takes less.
   */
  private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Added to each sample, which equalizes the windows of clients that share a server. */
  private static final int BASE_BYTES = 512;

  private static final int LATENCY_DECAY_DIVISOR = 2;

  /** The time at which a request was sent, and the state of the window after that. */
  record Marker(long sentAtNanos, long sentBytes, long readBytes, long progressNanos) {}

  private long sentBytes;
  private long readBytes;

  /** When {@link #readBytes} last rose, or the first unread byte was sent. */
  private long progressNanos;

  private long limitBytes = WriteCredit.INITIAL_CREDIT_BYTES;
  private long delayNanos;
  private long maxLatencyNanos;
  private long responseNanos;

  boolean hasCapacity() {
    return sentBytes - readBytes <= limitBytes;
  }

  Marker recordSent(long bytes, long nowNanos) {
    if (sentBytes == readBytes) {
      progressNanos = nowNanos;
    } else if (nowNanos - progressNanos > MIN_SILENCE_NANOS + 2 * delayNanos) {
      limitBytes = 0;
    }
    sentBytes += bytes;
    return new Marker(nowNanos, sentBytes, readBytes, progressNanos);
  }

  void recordResponse(Marker marker, long nowNanos) {
    long decayedNanos = maxLatencyNanos - (nowNanos - responseNanos) / LATENCY_DECAY_DIVISOR;
    maxLatencyNanos = Math.max(decayedNanos, nowNanos - marker.sentAtNanos());
    responseNanos = nowNanos;
    if (marker.sentBytes() > readBytes) {
      readBytes = marker.sentBytes();
      progressNanos = nowNanos;
      // A server reads in turns, so the latency of the last write of a turn would hide the wait.
      delayNanos = Math.max(1, nowNanos - marker.progressNanos());
      double sampleBytes = (double) (readBytes - marker.readBytes() + BASE_BYTES);
      limitBytes = (long) (sampleBytes * TARGET_DELAY_NANOS / delayNanos);
    }
  }

  /** Forgets the delay once the server has caught up, since it may have been a single stall. */
  void handleTick() {
    if (sentBytes == readBytes) {
      delayNanos = 0;
    }
  }

  /** Returns how long the server took to read the bytes before its latest response. */
  long getDelayNanos() {
    return delayNanos;
  }

  /** Returns how long recent attempts took, including their wait after the server had read them. */
  long getLatencyNanos() {
    return Math.max(delayNanos, maxLatencyNanos);
  }

  /** The limit remains, since an overloaded server may be why the connection was replaced. */
  void discardUnreadBytes() {
    readBytes = sentBytes;
  }
}

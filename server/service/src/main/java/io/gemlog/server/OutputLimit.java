package io.gemlog.server;

import io.gemlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * How many unsent bytes one connection may have before its reads and deliveries wait. The
 * acknowledgments of saves queue behind those bytes, so the limit falls while the link is too slow
 * to drain them, and rises again when it does. Owned by the loop. See journal/fleet-scale.md.
 */
final class OutputLimit {
  static final long MIN_BYTES = 128 << 10;
  static final long MAX_BYTES = 4 << 20;

  /** The limit halves each time that a backlog has lasted this long. */
  static final long BACKLOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private long limitBytes = MAX_BYTES;
  private boolean backlogged;
  private long intervalStartNanos;

  OutputLimit(EventLoop loop) {
    this.loop = loop;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  boolean admitsOutput(long queuedBytes) {
    if (queuedBytes < MIN_BYTES) {
      return true;
    }
    long nowNanos = loop.getNanoTime();
    if (!backlogged) {
      backlogged = true;
      intervalStartNanos = nowNanos;
    } else if (nowNanos - intervalStartNanos >= BACKLOG_INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      limitBytes = Math.max(MIN_BYTES, limitBytes / 2);
    }
    return queuedBytes < limitBytes;
  }

  /** Call this when the socket has accepted all output. */
  void recordDrain() {
    backlogged = false;
    limitBytes = Math.min(MAX_BYTES, 2 * limitBytes);
  }
}

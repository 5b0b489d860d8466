package io.gemlog.client;

import io.gemlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the bytes of one shard's writes that await their answers. The others wait in the shard's
 * queue, where they delay no other shard. The window doubles with each round trip in which it is
 * full. The primary may impose a lower limit for a while. Owned by the loop. See
 * journal/overload.md.
 */
final class SendWindow {
  /** What a flood can send before the primary has seen it. */
  static final long INITIAL_BYTES = 1 << 20;

  /** A primary repeats its limit several times within this, for as long as it applies. */
  private static final long LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MAX_BYTES = 1L << 40;

  private final EventLoop loop;
  private long windowBytes = INITIAL_BYTES;
  private long sentBytes;
  private long limitBytes = MAX_BYTES;
  private long limitEndNanos;

  SendWindow(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether another write may be sent, whatever its size. */
  boolean hasRoom() {
    return sentBytes < windowBytes && (sentBytes < limitBytes || !isLimited());
  }

  void addSentBytes(long bytes) {
    sentBytes += bytes;
  }

  /** Takes the result of a write of {@code bytes} while later writes wait to be sent. */
  void growWindow(long bytes) {
    if (!isLimited()) {
      windowBytes = Math.min(windowBytes + bytes, MAX_BYTES);
    }
  }

  void limitWindow(int bytes) {
    limitBytes = Math.max(1, bytes);
    limitEndNanos = loop.getNanoTime() + LIMIT_NANOS;
  }

  /** Lets the whole backlog of a failover through at once. */
  void openWindow() {
    windowBytes = MAX_BYTES;
    limitEndNanos = 0;
  }

  /** Starts afresh, once the queue is empty. */
  void resetWindow() {
    windowBytes = INITIAL_BYTES;
  }

  private boolean isLimited() {
    return loop.getNanoTime() < limitEndNanos;
  }
}

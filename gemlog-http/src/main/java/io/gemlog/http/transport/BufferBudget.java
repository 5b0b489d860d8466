package io.gemlog.http.transport;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of request bodies and unsent responses over all connections. Any thread may call
 * it, so each loop may exceed the limit by one message.
 */
final class BufferBudget {
  /**
   * Small messages may exceed the limit by this fraction, so that large ones cannot starve them.
   */
  private static final int RESERVE_DIVISOR = 4;

  private static final int SMALL_MESSAGE_BYTES = 4 << 10;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean hasCapacity(long bytes) {
    long reserveBytes = bytes <= SMALL_MESSAGE_BYTES ? limitBytes / RESERVE_DIVISOR : 0;
    return usedBytes.get() + bytes <= limitBytes + reserveBytes;
  }

  boolean isExhausted() {
    return usedBytes.get() > limitBytes;
  }

  HttpError createRefusal(long bytes) {
    return HttpError.ofOverloaded(
        "buffered bytes=" + (usedBytes.get() + bytes) + " exceeds http-buffer-size=" + limitBytes);
  }

  void addUsage(long bytes) {
    if (bytes != 0) {
      usedBytes.addAndGet(bytes);
    }
  }
}

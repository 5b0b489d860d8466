package io.gemlog.http.transport;

/**
 * Bounds the bytes of request bodies and unsent responses over all connections. Owned by the loop.
 */
final class BufferBudget {
  /**
   * Small messages may exceed the limit by this fraction, so that large ones cannot starve them.
   */
  private static final int RESERVE_DIVISOR = 4;

  private static final int SMALL_MESSAGE_BYTES = 4 << 10;

  private final long limitBytes;
  private long usedBytes;

  BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean hasCapacity(long bytes) {
    long reserveBytes = bytes <= SMALL_MESSAGE_BYTES ? limitBytes / RESERVE_DIVISOR : 0;
    return usedBytes + bytes <= limitBytes + reserveBytes;
  }

  boolean isExhausted() {
    return usedBytes > limitBytes;
  }

  HttpError createRefusal(long bytes) {
    return HttpError.ofOverloaded(
        "buffered bytes=" + (usedBytes + bytes) + " exceeds http-buffer-size=" + limitBytes);
  }

  void addUsage(long bytes) {
    usedBytes += bytes;
  }
}

package io.gemlog.http.transport;

import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.Limits;
import io.gemlog.runtime.MemoryAccount;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of request bodies and unsent responses over all connections. Any thread may call
 * it, so each loop may exceed the limit by one message. See journal/large-messages.md.
 */
final class BufferBudget {
  /** Each use may fill more of the budget than those before it, so they cannot starve it. */
  enum Use {
    FURTHER_BODY(14),
    PAGE(15),
    /** The first bytes of a body, or the encoding of a page that was admitted. */
    MESSAGE_START(17),
    RESPONSE_PART(18),
    SMALL_MESSAGE(20);

    private final int sixteenthsOfLimit;

    Use(int sixteenthsOfLimit) {
      this.sixteenthsOfLimit = sixteenthsOfLimit;
    }
  }

  /** Bodies of unknown length grow without a reservation up to this fraction of the limit. */
  private static final int UNRESERVED_DIVISOR = 8;

  private final long limitBytes;

  /** Only reservations use this much, so that one body of any length can always complete. */
  private final long minReservableBytes;

  /** Excludes {@link #reservedBytes}. */
  private final AtomicLong usedBytes = new AtomicLong();

  private final AtomicLong reservedBytes = new AtomicLong();
  private final AtomicLong shortageCount = new AtomicLong();

  /** The bodies that had a reservation and arrived completely. */
  final AtomicLong completedBodyCount = new AtomicLong();

  BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    this.minReservableBytes =
        Math.min(HeapSize.roundLength(Limits.MAX_BATCH_BYTES), limitBytes / 2);
  }

  /** Returns whether {@code bytes} of output fit. */
  boolean hasCapacity(long bytes) {
    return hasCapacity(
        bytes, bytes <= MemoryAccount.SMALL_BYTES ? Use.SMALL_MESSAGE : Use.RESPONSE_PART);
  }

  boolean hasCapacity(long bytes, Use use) {
    return admitsTotal(getTotalBytes() + bytes, use);
  }

  private long getTotalBytes() {
    return usedBytes.get() + Math.max(reservedBytes.get(), minReservableBytes);
  }

  private boolean admitsTotal(long totalBytes, Use use) {
    boolean fits = totalBytes <= limitBytes / 16 * use.sixteenthsOfLimit;
    if (!fits) {
      shortageCount.incrementAndGet();
    }
    return fits;
  }

  /** Returns whether a body of unknown length may grow by {@code bytes} without a reservation. */
  boolean admitsUnreservedGrowth(long bytes) {
    return usedBytes.get() + bytes <= limitBytes / UNRESERVED_DIVISOR;
  }

  /** Admits a body of {@code bytes}, until {@link #releaseReservation}. */
  boolean tryReserve(long bytes) {
    long otherBytes = reservedBytes.get();
    boolean fits =
        otherBytes == 0
            || otherBytes + bytes <= minReservableBytes
            || admitsTotal(usedBytes.get() + otherBytes + bytes, Use.FURTHER_BODY);
    return fits && reservedBytes.compareAndSet(otherBytes, otherBytes + bytes);
  }

  void releaseReservation(long bytes) {
    if (bytes != 0) {
      reservedBytes.addAndGet(-bytes);
    }
  }

  /** Returns how often something has not fitted. */
  long getShortageCount() {
    return shortageCount.get();
  }

  HttpError createRefusal(long bytes) {
    return HttpError.ofOverloaded(
        "buffered bytes=" + (getTotalBytes() + bytes) + " exceeds http-buffer-size=" + limitBytes);
  }

  void addUsage(long bytes) {
    if (bytes != 0) {
      usedBytes.addAndGet(bytes);
    }
  }
}

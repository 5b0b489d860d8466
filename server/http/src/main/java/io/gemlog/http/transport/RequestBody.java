package io.gemlog.http.transport;

import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.Limits;
import io.gemlog.runtime.MemoryAccount;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * Collects the body of a request within the limits. A large body reserves its whole length, or the
 * largest legal one, so that concurrent uploads wait instead of all failing halfway.
 */
final class RequestBody {
  private static final byte[] EMPTY = new byte[0];

  private final BufferBudget budget;
  private byte[] bytes = EMPTY;
  private int length;
  private int maxLength = Limits.MAX_BATCH_BYTES;
  private boolean lengthDeclared;
  private boolean complete;

  // At most one is positive.
  private int usedBytes;
  private int reservedBytes;

  RequestBody(BufferBudget budget) {
    this.budget = budget;
  }

  /** Throws {@link HttpError} if a body of the declared {@code contentLength} would be refused. */
  void expectLength(long contentLength) {
    checkLength(contentLength);
    lengthDeclared = true;
    maxLength = (int) contentLength;
  }

  /** Copies {@code content}, or throws {@link HttpError}. */
  void addContent(ByteBuf content, boolean endOfBody) {
    int count = content.readableBytes();
    checkLength((long) length + count);
    complete = endOfBody || length + count == maxLength;
    if (length + count > bytes.length) {
      growArray(length + count);
    }
    content.readBytes(bytes, length, count);
    length += count;
    if (endOfBody && isReserved()) {
      budget.completedBodyCount.incrementAndGet();
    }
  }

  private void growArray(int minLength) {
    int capacity = Math.max(minLength, Math.min(selectCapacity(), maxLength));
    if (!isReserved()) {
      int addedBytes = HeapSize.roundLength(capacity) - usedBytes;
      boolean small = complete && capacity <= MemoryAccount.SMALL_BYTES;
      if (!budget.hasCapacity(
          addedBytes, small ? BufferBudget.Use.SMALL_MESSAGE : BufferBudget.Use.MESSAGE_START)) {
        throw budget.createRefusal(addedBytes);
      }
      budget.addUsage(addedBytes);
      usedBytes += addedBytes;
    }
    bytes = Arrays.copyOf(bytes, capacity);
  }

  /** Doubling stops once at the length at which a body may have to wait. */
  private int selectCapacity() {
    if (isReserved() && (lengthDeclared || 2 * bytes.length > HeapSize.MAX_UNROUNDED_BYTES)) {
      return maxLength;
    }
    return bytes.length < MemoryAccount.SMALL_BYTES
        ? Math.min(2 * bytes.length, MemoryAccount.SMALL_BYTES)
        : 2 * bytes.length;
  }

  /** Returns whether the sender may still be producing the body, which holds little memory. */
  boolean isSmallStream() {
    return !lengthDeclared && !isReserved();
  }

  boolean isReserved() {
    return reservedBytes > 0;
  }

  /** Returns whether the sender must wait for {@link #tryReserve}. */
  boolean needsReservation() {
    if (complete || isReserved()) {
      return false;
    }
    return lengthDeclared
        ? maxLength > MemoryAccount.SMALL_BYTES
        : length >= MemoryAccount.SMALL_BYTES / 2
            && (2 * bytes.length > HeapSize.MAX_UNROUNDED_BYTES
                || !budget.admitsUnreservedGrowth(bytes.length));
  }

  boolean tryReserve() {
    int heapBytes = HeapSize.roundLength(maxLength);
    if (budget.tryReserve(heapBytes)) {
      reservedBytes = heapBytes;
      budget.addUsage(-usedBytes);
      usedBytes = 0;
    }
    return isReserved();
  }

  HttpError createRefusal() {
    return budget.createRefusal(maxLength - bytes.length);
  }

  byte[] getBytes() {
    if (length < bytes.length) {
      bytes = Arrays.copyOf(bytes, length);
    }
    return bytes;
  }

  /** Frees the bytes, whose charge then covers a copy of {@code copyLength} until the release. */
  void replaceWithCopy(int copyLength) {
    int excessBytes = Math.max(0, reservedBytes - HeapSize.roundLength(copyLength));
    budget.releaseReservation(excessBytes);
    reservedBytes -= excessBytes;
    bytes = EMPTY;
    length = 0;
  }

  void release() {
    replaceWithCopy(0);
    budget.addUsage(-usedBytes);
    usedBytes = 0;
    complete = true;
  }

  private static void checkLength(long length) {
    if (length > Limits.MAX_BATCH_BYTES) {
      throw HttpError.ofTooLarge("body bytes", length, Limits.MAX_BATCH_BYTES);
    }
  }
}

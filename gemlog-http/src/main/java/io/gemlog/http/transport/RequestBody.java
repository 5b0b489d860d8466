package io.gemlog.http.transport;

import io.gemlog.protocol.Limits;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * Collects the body of a request within the limits. It holds memory only for bytes that arrived.
 */
final class RequestBody {
  private static final byte[] EMPTY = new byte[0];

  private final BufferBudget budget;
  private byte[] bytes = EMPTY;
  private int length;
  private int maxLength = Limits.MAX_BATCH_BYTES;

  RequestBody(BufferBudget budget) {
    this.budget = budget;
  }

  /** Throws {@link HttpError} if a body of the declared {@code contentLength} would be refused. */
  void expectLength(long contentLength) {
    checkLength(contentLength);
    if (contentLength > 0 && !budget.hasCapacity(contentLength)) {
      throw budget.createRefusal(contentLength);
    }
    maxLength = (int) contentLength;
  }

  /** Copies {@code content}, or throws {@link HttpError}. */
  void addContent(ByteBuf content) {
    int count = content.readableBytes();
    checkLength((long) length + count);
    if (length + count > bytes.length) {
      int capacity = Math.max(length + count, Math.min(2 * bytes.length, maxLength));
      if (!budget.hasCapacity(capacity - bytes.length)) {
        throw budget.createRefusal(capacity - bytes.length);
      }
      budget.addUsage(capacity - bytes.length);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    content.readBytes(bytes, length, count);
    length += count;
  }

  byte[] getBytes() {
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }

  void release() {
    budget.addUsage(-bytes.length);
    bytes = EMPTY;
    length = 0;
  }

  private static void checkLength(long length) {
    if (length > Limits.MAX_BATCH_BYTES) {
      throw HttpError.ofTooLarge("body bytes", length, Limits.MAX_BATCH_BYTES);
    }
  }
}

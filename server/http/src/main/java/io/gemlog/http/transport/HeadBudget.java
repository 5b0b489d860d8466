package io.gemlog.http.transport;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of unusually large request heads, which a live read holds for a minute. It is
 * separate from the {@link BufferBudget}, so that they cannot starve bodies and responses. Any
 * thread may call it.
 */
final class HeadBudget {
  /** The objects of one decoded header or parameter. */
  static final int FIELD_OVERHEAD_BYTES = 160;

  /** The limits on connections and streams cover a head up to this size. */
  private static final int MAX_UNCHARGED_BYTES = 10 << 10;

  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** The {@link IncompleteHeads} have limits of their own, or they would refuse complete ones. */
  final IncompleteHeads.Limit anonymousInput;

  final IncompleteHeads.Limit authorizedInput;

  HeadBudget(long bufferBytes) {
    this.limitBytes = Math.max(bufferBytes / 4, 1 << 20);
    this.anonymousInput = new IncompleteHeads.Limit(limitBytes, new AtomicLong());
    this.authorizedInput = new IncompleteHeads.Limit(2 * limitBytes, new AtomicLong());
  }

  /** Returns the bytes to pass to {@link #releaseBytes}, or throws {@link HttpError}. */
  int chargeHead(int headBytes) {
    if (headBytes <= MAX_UNCHARGED_BYTES) {
      return 0;
    }
    if (usedBytes.addAndGet(headBytes) > limitBytes) {
      releaseBytes(headBytes);
      throw HttpError.ofOverloaded(
          "requests with large headers or queries exceed bytes=%d, a quarter of http-buffer-size"
              .formatted(limitBytes));
    }
    return headBytes;
  }

  void releaseBytes(int bytes) {
    if (bytes != 0) {
      usedBytes.addAndGet(-bytes);
    }
  }
}

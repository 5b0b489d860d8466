package io.gemlog.http.transport;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the open connections or streams. A few beyond the limit may stay open to receive their
 * refusal. Any thread may call it.
 */
final class AdmissionLimit {
  static final int MAX_EXCESS_COUNT = 256;

  private final String noun;
  private final IntSupplier currentLimit;
  private final AtomicInteger count = new AtomicInteger();

  /** The setting of the limit is {@code http-max-NOUN}. */
  AdmissionLimit(String noun, IntSupplier currentLimit) {
    this.noun = noun;
    this.currentLimit = currentLimit;
  }

  /** Returns whether the next one must be closed without a response, instead of being counted. */
  boolean isExhausted() {
    return count.get() - currentLimit.getAsInt() >= MAX_EXCESS_COUNT;
  }

  /** Counts one more until {@link #release}, and returns its refusal if it exceeds the limit. */
  @Nullable HttpError acquire() {
    int limit = currentLimit.getAsInt();
    int newCount = count.incrementAndGet();
    return newCount <= limit
        ? null
        : HttpError.ofOverloaded(
            "%s=%d exceeds http-max-%s=%d".formatted(noun, newCount, noun, limit));
  }

  /** Returns whether less than an eighth of the limit is free. */
  boolean isNearLimit() {
    int limit = currentLimit.getAsInt();
    return count.get() > limit - limit / 8;
  }

  int getFreeCount() {
    return currentLimit.getAsInt() - count.get();
  }

  int getCount() {
    return count.get();
  }

  void release() {
    count.decrementAndGet();
  }
}

package io.gemlog.backup;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the bytes of the incomplete requests of all threads. A request waits here, where its
 * timeout does not run, and not at a server. Thread-safe.
 */
final class ByteBudget {
  private static final int MAX_BYTES = 8 << 20;

  private final Semaphore freeBytes = new Semaphore(MAX_BYTES, /* fair= */ true);

  /** Blocks until {@code sizeBytes} are free, or all bytes, and then calls {@code sender}. */
  CompletableFuture<?> sendRequest(long sizeBytes, Supplier<CompletableFuture<?>> sender) {
    int bytes = (int) Math.min(sizeBytes, MAX_BYTES);
    freeBytes.acquireUninterruptibly(bytes); // Every request completes within its timeout.
    return sender.get().whenComplete((_, _) -> freeBytes.release(bytes));
  }
}

package io.gemlog.backup;

import io.gemlog.client.RejectedException;
import io.gemlog.protocol.Failures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Repeats the writes that a server refuses for lack of capacity. Deleted names take a place in the
 * log index until a merge evicts them, and a restore adds them faster than that. Thread-safe.
 */
final class CapacityRetry {
  /** The cluster counts as too small once no write has succeeded for this long. */
  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final Executor DELAYED =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

  private volatile long lastSuccessNanos = System.nanoTime();

  CompletableFuture<?> sendWrite(Supplier<CompletableFuture<?>> sender) {
    return sendAttempt(sender, System.nanoTime());
  }

  private CompletableFuture<Void> sendAttempt(
      Supplier<CompletableFuture<?>> sender, long startNanos) {
    return sender
        .get()
        .thenRun(() -> lastSuccessNanos = System.nanoTime())
        .exceptionallyCompose(
            failure ->
                Failures.unwrapFailure(failure) instanceof RejectedException rejection
                        && rejection.getReason() == RejectedException.Reason.STORAGE_FULL
                        && System.nanoTime() - Math.max(startNanos, lastSuccessNanos)
                            < MAX_STALL_NANOS
                    ? CompletableFuture.supplyAsync(() -> sendAttempt(sender, startNanos), DELAYED)
                        .thenCompose(Function.identity())
                    : CompletableFuture.failedFuture(failure));
  }
}

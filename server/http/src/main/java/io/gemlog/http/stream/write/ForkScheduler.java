package io.gemlog.http.stream.write;

import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.runtime.Settings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the pages that the forks of a server hold, with one permit for each. Large forks take them
 * in round-robin order. The limit is separate from that of bodies and responses, so neither waits
 * for the other. Any thread may call it. See journal/memory-of-http-forks.md.
 */
public final class ForkScheduler {
  /** A page of the copy, as it was read, as a batch and in a frame. */
  private static final int PAGE_BYTES = 3 << 20;

  /** A small fork needs no more steps: its page, and then its body if that does not fit. */
  private static final int UNINTERRUPTED_STEP_COUNT = 2;

  private final long limitBytes;
  private final long timeoutNanos;
  private final Deque<CompletableFuture<Void>> waiters = new ArrayDeque<>();
  private long freePermitCount;

  /** The added entries of the forks that release their permits between pages. */
  private long retainedBytes;

  public ForkScheduler(Settings settings) {
    this.limitBytes = settings.get(HttpSettings.BUFFER_SIZE) / 4;
    this.timeoutNanos = settings.get(HttpSettings.OPERATION_TIMEOUT);
    this.freePermitCount = Math.max(1, limitBytes / PAGE_BYTES);
  }

  private synchronized CompletableFuture<Void> acquirePermit() {
    if (freePermitCount > 0) {
      freePermitCount--;
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    return waiter
        .orTimeout(timeoutNanos, TimeUnit.NANOSECONDS)
        .exceptionally(
            _ -> {
              removeExpiredWaiters();
              throw HttpError.ofOverloaded(
                  "the fork has waited beyond http-operation-timeout for others, whose pages may take bytes=%d, a quarter of http-buffer-size"
                      .formatted(limitBytes));
            });
  }

  private synchronized void removeExpiredWaiters() {
    while (!waiters.isEmpty() && waiters.getFirst().isDone()) {
      var _ = waiters.removeFirst();
    }
  }

  private synchronized void releasePermit() {
    while (!waiters.isEmpty()) {
      if (waiters.removeFirst().complete(null)) {
        return;
      }
    }
    freePermitCount++;
  }

  private synchronized boolean tryRetain(long bytes) {
    boolean fits = retainedBytes + bytes <= limitBytes;
    retainedBytes += fits ? bytes : 0;
    return fits;
  }

  private synchronized void releaseRetained(long bytes) {
    retainedBytes -= bytes;
  }

  /** The permit of one fork. Owned by its loop. */
  final class Lease {
    private final Executor loop;
    private final long addedBytes;
    private boolean hasPermit;
    private boolean interruptible;
    private int stepCount;

    /** The fork holds {@code addedBytes} of entries for its last write. */
    Lease(Executor loop, long addedBytes) {
      this.loop = loop;
      this.addedBytes = addedBytes;
    }

    /** Completes on the loop, or fails there with {@link HttpError}. */
    CompletableFuture<Void> awaitPermit() {
      return acquirePermit().whenCompleteAsync((_, failure) -> hasPermit = failure == null, loop);
    }

    /**
     * Lets the waiting forks go first. One whose added entries exceed the limit keeps its permit,
     * since many of those would fill the buffer of bodies until all of them are complete.
     */
    CompletableFuture<Void> awaitNextStep() {
      interruptible =
          interruptible || (++stepCount > UNINTERRUPTED_STEP_COUNT && tryRetain(addedBytes));
      if (!interruptible) {
        return CompletableFuture.completedFuture(null);
      }
      hasPermit = false;
      releasePermit();
      return awaitPermit();
    }

    void close() {
      if (hasPermit) {
        releasePermit();
      }
      releaseRetained(interruptible ? addedBytes : 0);
    }
  }
}

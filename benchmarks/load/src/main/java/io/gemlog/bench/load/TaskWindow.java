package io.gemlog.bench.load;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs asynchronous tasks with a limit on their concurrency, and stops at the first failure. */
public final class TaskWindow {
  private final String description;
  private final int size;
  private final Semaphore permits;
  private volatile @Nullable Throwable failure;

  public TaskWindow(String description, int size) {
    this.description = description;
    this.size = size;
    permits = new Semaphore(size);
  }

  /** Blocks until there is room for a task that takes up {@code weight} of the window. */
  public void startTask(int weight, Supplier<CompletableFuture<?>> task)
      throws InterruptedException {
    int permitCount = Math.clamp(weight, 1, size);
    permits.acquire(permitCount);
    checkNoFailure();
    task.get()
        .whenComplete(
            (_, taskFailure) -> {
              if (taskFailure != null) {
                failure = taskFailure;
              }
              permits.release(permitCount);
            });
  }

  public void waitUntilEmpty() throws InterruptedException {
    permits.acquire(size);
    permits.release(size);
    checkNoFailure();
  }

  private void checkNoFailure() {
    Throwable cause = failure;
    if (cause instanceof CompletionException) {
      cause = cause.getCause();
    }
    if (cause != null) {
      throw new IllegalStateException(description + " failed: " + cause.getMessage(), cause);
    }
  }
}

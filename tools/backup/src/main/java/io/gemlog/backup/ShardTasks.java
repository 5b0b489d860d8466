package io.gemlog.backup;

import io.gemlog.protocol.Limits;
import java.io.IOException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Runs a blocking task for each shard, on a bounded number of threads. */
final class ShardTasks {
  private static final int MAX_THREAD_COUNT = 8;

  /** A thread holds several copies of an entry of the largest size. */
  private static final long HEAP_BYTES_PER_THREAD = 8L * Limits.MAX_ENTRY_BYTES;

  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD, 1, MAX_THREAD_COUNT);

  interface Task {
    void run(int shard) throws IOException;
  }

  private ShardTasks() {}

  /** Returns once every task has ended. The first failure interrupts the others, and is thrown. */
  static void runAll(int shardCount, Task task) throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      CompletionService<Integer> completions = new ExecutorCompletionService<>(executor);
      IntStream.range(0, shardCount)
          .forEach(
              shard ->
                  completions.submit(
                      () -> {
                        task.run(shard);
                        return shard;
                      }));
      try {
        for (int count = 0; count < shardCount; count++) {
          completions.take().get();
        }
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException failure ? failure : createFailure(e);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Hides the type of a request's failure, which does not describe the whole operation. */
  private static IOException createFailure(ExecutionException failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    return new IOException(cause.getMessage(), failure);
  }
}

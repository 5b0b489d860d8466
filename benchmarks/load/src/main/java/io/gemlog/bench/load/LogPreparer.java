package io.gemlog.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;

/** Opens logs before the run, and gives each the history that it lacks. One thread calls it. */
final class LogPreparer {
  /** The limit on logs in preparation, where a log counts once more for every 10 entries. */
  private static final int WINDOW_SIZE = 4096;

  private static final int ENTRIES_PER_WEIGHT = 10;
  private static final int BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_ENTRIES = 10_000;

  private final LoadContext context;
  private final TaskWindow window = new TaskWindow("preparing the logs", WINDOW_SIZE);
  private int nextClientIndex;

  LogPreparer(LoadContext context) {
    this.context = context;
  }

  void prepareLog(String log, int minEntryCount, LongConsumer lastNumberConsumer)
      throws InterruptedException {
    // Setup uses one client per event loop, which makes larger network batches than using all.
    int clientIndex = nextClientIndex;
    nextClientIndex =
        (clientIndex + 1)
            % Math.min(context.getClientCount(), context.workload().generator().eventLoops());
    window.startTask(
        1 + minEntryCount / ENTRIES_PER_WEIGHT,
        () ->
            context
                .driver()
                .openLog(clientIndex, log)
                .thenCompose(lastNumber -> fillLog(clientIndex, log, lastNumber, minEntryCount))
                .thenAccept(lastNumberConsumer::accept));
  }

  void waitUntilPrepared() throws InterruptedException {
    window.waitUntilEmpty();
  }

  private CompletableFuture<Long> fillLog(
      int clientIndex, String log, long lastNumber, int minEntryCount) {
    if (lastNumber >= minEntryCount) {
      return CompletableFuture.completedFuture(lastNumber);
    }
    long maxCount = Math.min(minEntryCount - lastNumber, MAX_BATCH_ENTRIES);
    List<byte[]> batch = new ArrayList<>();
    for (int bytes = 0; bytes < BATCH_BYTES && batch.size() < maxCount; ) {
      int size = context.workload().appends().sizes().sampleBytes(ThreadLocalRandom.current());
      batch.add(context.checker().getPayloads().createSetupPayload(log, size));
      bytes += size;
    }
    return context
        .getFullDriver()
        .appendBatch(clientIndex, log, batch)
        .thenCompose(_ -> fillLog(clientIndex, log, lastNumber + batch.size(), minEntryCount));
  }
}

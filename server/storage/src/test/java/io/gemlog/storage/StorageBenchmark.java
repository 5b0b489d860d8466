package io.gemlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures one storage on a local disk: appends, memory, a restart and reads. The arguments are an
 * empty directory and a record count. One record in 50 goes to a single document; the others cycle
 * through the logs.
 */
public final class StorageBenchmark {
  private static final int LOG_COUNT = 2_000_000;
  private static final int RECORDS_PER_SYNC = 1000;
  private static final LogName DOCUMENT = LogName.of("document");

  private final LocalStorage local;
  private final SplittableRandom random = new SplittableRandom(1);
  private long recordCount;
  private long loopNanos;

  private StorageBenchmark(LocalStorage local) {
    this.local = local;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    long totalCount = Long.parseLong(arguments[1]);
    try (LocalStorage local = openStorage(Path.of(arguments[0]))) {
      new StorageBenchmark(local).measureAppends(totalCount);
    }
    try (LocalStorage local = openStorage(Path.of(arguments[0]))) {
      for (int repetition = 0; repetition < 4; repetition++) {
        local.evictPageCache();
        measureDocumentRead(local, (int) (totalCount / 50));
      }
    }
  }

  private static LocalStorage openStorage(Path directory) throws IOException {
    long startNanos = System.nanoTime();
    LocalStorage local = new LocalStorage(directory, LocalStorage.SETTINGS);
    long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
    System.gc();
    long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    System.out.printf("open: %d ms, heap %d MiB%n", elapsedMillis, heapBytes >> 20);
    return local;
  }

  private void measureAppends(long totalCount) {
    local.runOnLoop(done -> appendUntil(totalCount / 5, done));
    long measuredCount = totalCount - recordCount;
    loopNanos = 0;
    long startCpuNanos = LocalStorage.getProcessCpuNanos();
    long startNanos = System.nanoTime();
    local.runOnLoop(done -> appendUntil(totalCount, done));
    System.out.printf(
        "append: %.0f records/s, loop %d ns/record, process CPU %d ns/record%n",
        measuredCount * 1e9 / (System.nanoTime() - startNanos),
        loopNanos / measuredCount,
        (LocalStorage.getProcessCpuNanos() - startCpuNanos) / measuredCount);
  }

  /** The loop's time includes making the record and its incompressible payload. */
  private void appendUntil(long totalCount, Runnable done) {
    long startNanos = System.nanoTime();
    byte[] payload = new byte[256];
    for (int index = 0; index < RECORDS_PER_SYNC; index++, recordCount++) {
      LogName name =
          index % 50 == 0
              ? DOCUMENT
              : LogName.wrap(
                  ("doc/" + (recordCount + recordCount / LOG_COUNT) % LOG_COUNT).getBytes(UTF_8));
      random.nextBytes(payload);
      local.commitAppend(name, EntryBatch.of(List.of(payload)), recordCount + 1);
    }
    loopNanos += System.nanoTime() - startNanos;
    local.storage.sync(recordCount < totalCount ? () -> appendUntil(totalCount, done) : done);
  }

  private static void measureDocumentRead(LocalStorage local, int entryCount) {
    long startNanos = System.nanoTime();
    local.runOnLoop(done -> local.readLog(DOCUMENT, entryCount, done));
    System.out.printf(
        "read: %d entries in %d ms%n", entryCount, (System.nanoTime() - startNanos) / 1_000_000);
  }
}

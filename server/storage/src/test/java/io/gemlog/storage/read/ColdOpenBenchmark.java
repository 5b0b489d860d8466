package io.gemlog.storage.read;

import com.sun.management.ThreadMXBean;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.LocalStorage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Reads random small documents from one storage with the memory budget of a 512 MiB heap, and
 * evicts the page cache each second. The arguments are an empty directory, the number of editing
 * sessions that write each document at random times, and the seconds of reading.
 */
public final class ColdOpenBenchmark {
  private static final int DOCUMENT_COUNT = 200_000;
  private static final int ENTRY_COUNT = 40;
  private static final int ENTRY_BYTES = 256;
  private static final int RECORDS_PER_SYNC = 2000;
  private static final int CONCURRENT_READS = 32;

  private final SplittableRandom random = new SplittableRandom(1);
  private final LocalStorage local;
  private long recordCount;
  private long openCount;
  private int readerCount;

  private ColdOpenBenchmark(LocalStorage local) {
    this.local = local;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Settings settings = MemoryShare.resolveBudget(LocalStorage.SETTINGS, 512 << 20);
    try (LocalStorage local = new LocalStorage(Path.of(arguments[0]), settings)) {
      ColdOpenBenchmark benchmark = new ColdOpenBenchmark(local);
      benchmark.writeDocuments(Integer.parseInt(arguments[1]));
      for (int second = 0; second < Integer.parseInt(arguments[2]); second++) {
        local.evictPageCache();
        benchmark.measureOpens();
      }
    }
  }

  private void writeDocuments(int sessionCount) throws IOException {
    List<LogName> sessions = new ArrayList<>();
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      sessions.addAll(Collections.nCopies(sessionCount, getName(index)));
    }
    Collections.shuffle(sessions, random);
    long startNanos = System.nanoTime();
    while (!sessions.isEmpty()) {
      local.runOnLoop(
          done -> {
            for (long end = recordCount + RECORDS_PER_SYNC;
                recordCount < end && !sessions.isEmpty(); ) {
              appendEntries(sessions.removeLast(), Math.ceilDiv(ENTRY_COUNT, sessionCount));
            }
            local.storage.sync(done);
          });
    }
    System.out.printf(
        "write: %.0f records/s, %d runs%n",
        recordCount * 1e9 / (System.nanoTime() - startNanos), local.countRuns());
  }

  private void appendEntries(LogName name, int entryCount) {
    byte[] payload = new byte[ENTRY_BYTES];
    for (int index = 0; index < entryCount; index++) {
      random.nextBytes(payload);
      local.commitAppend(name, EntryBatch.of(List.of(payload)), ++recordCount);
    }
  }

  /** The costs per open include those of any merge that runs meanwhile. */
  private void measureOpens() throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startAllocatedBytes = threads.getTotalThreadAllocatedBytes();
    long startCpuNanos = LocalStorage.getProcessCpuNanos();
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    local.reads.readCount.set(0);
    openCount = 0;
    local.runOnLoop(
        done -> {
          for (readerCount = 0; readerCount < CONCURRENT_READS; readerCount++) {
            openDocumentsUntil(deadlineNanos, done);
          }
        });
    System.out.printf(
        "%d opens/s, %d runs; per open: %.2f file reads, %d us of CPU, %d bytes allocated%n",
        openCount,
        local.countRuns(),
        (double) local.reads.readCount.get() / openCount,
        (LocalStorage.getProcessCpuNanos() - startCpuNanos) / openCount / 1000,
        (threads.getTotalThreadAllocatedBytes() - startAllocatedBytes) / openCount);
  }

  private void openDocumentsUntil(long deadlineNanos, Runnable onAllEnded) {
    local.readLog(
        getName(random.nextInt(DOCUMENT_COUNT)),
        ENTRY_COUNT,
        () -> {
          openCount++;
          if (System.nanoTime() < deadlineNanos) {
            openDocumentsUntil(deadlineNanos, onAllEnded);
          } else if (--readerCount == 0) {
            onAllEnded.run();
          }
        });
  }

  private static LogName getName(int index) {
    SplittableRandom bits = new SplittableRandom(index);
    return LogName.of("documents/" + new UUID(bits.nextLong(), bits.nextLong()));
  }
}

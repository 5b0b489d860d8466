package io.gemlog.bench.load;

import io.gemlog.bench.check.CheckedLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Reads what the run appended, and compares it with the acknowledgments. */
final class ReadBack {
  private static final int PAGE_ENTRIES = 2000;

  /** The limit on logs being read, where a log counts once more for every 20 entries of a page. */
  private static final int WINDOW_SIZE = 4096;

  private static final int ENTRIES_PER_WEIGHT = 20;

  private final LoadContext context;
  private final LongAdder checkedLogCount = new LongAdder();

  private ReadBack(LoadContext context) {
    this.context = context;
  }

  /** Returns the number of logs that were compared. */
  static long checkLogs(LoadContext context, List<CheckedLog> logs) throws InterruptedException {
    ReadBack readBack = new ReadBack(context);
    TaskWindow window = new TaskWindow("reading the logs back", WINDOW_SIZE);
    int nextClientIndex = 0;
    for (CheckedLog log : logs) {
      int clientIndex = nextClientIndex++ % context.getClientCount();
      int pageEntries = Math.clamp(log.getKnownLast() - log.getDigestStart(), 0, PAGE_ENTRIES);
      window.startTask(
          1 + pageEntries / ENTRIES_PER_WEIGHT,
          () -> readBack.readFrom(clientIndex, log, log.getDigestStart()));
    }
    window.waitUntilEmpty();
    return readBack.checkedLogCount.sum();
  }

  private CompletableFuture<?> readFrom(int clientIndex, CheckedLog log, long fromEntryNumber) {
    long knownLast = log.getKnownLast();
    return context
        .getFullDriver()
        .read(clientIndex, log.getName(), fromEntryNumber, PAGE_ENTRIES)
        .thenCompose(
            page -> {
              log.checkRead(knownLast, fromEntryNumber, PAGE_ENTRIES, page);
              log.subtractFromDigest(page.entries());
              if (!page.isAtEnd()) {
                return readFrom(clientIndex, log, fromEntryNumber + page.entries().size());
              }
              if (log.checkDigest()) {
                checkedLogCount.increment();
              }
              return CompletableFuture.completedFuture(null);
            });
  }
}

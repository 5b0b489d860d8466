package io.gemlog.bench.failure;

import io.gemlog.bench.load.TaskWindow;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * Incompressible entries for a server to copy. Each of 15,000 logs gets small entries and one large
 * entry per round, so that the logs are interleaved on disk. 5 GiB hold 4 million small entries.
 */
final class BulkData {
  private static final int LOG_COUNT = 15_000;
  private static final int SMALL_ENTRIES_PER_ROUND = 24;
  private static final int ENTRIES_PER_ROUND = SMALL_ENTRIES_PER_ROUND + 1;
  private static final int SMALL_ENTRY_BYTES = 256;
  private static final int LARGE_ENTRY_BYTES = 24 << 10;
  private static final int ROUND_BYTES =
      SMALL_ENTRIES_PER_ROUND * SMALL_ENTRY_BYTES + LARGE_ENTRY_BYTES;
  private static final int WINDOW_SIZE = 128;

  private final GemlogClient client;
  private final long roundCount;

  BulkData(GemlogClient client, long sizeBytes) {
    this.client = client;
    roundCount = Math.ceilDiv(sizeBytes, ROUND_BYTES);
  }

  long getSizeBytes() {
    return roundCount * ROUND_BYTES;
  }

  void writeEntries() throws InterruptedException {
    TaskWindow window = new TaskWindow("writing the bulk data", WINDOW_SIZE);
    for (long index = 0; index < roundCount; index++) {
      long round = index;
      window.startTask(1, () -> client.appendBatch(getLogName(round), createEntries(round)));
    }
    window.waitUntilEmpty();
  }

  /** Reads everything back, and returns the number of rounds that differ from what was written. */
  long countMismatches() throws InterruptedException {
    TaskWindow window = new TaskWindow("reading the bulk data", WINDOW_SIZE);
    LongAdder mismatchCount = new LongAdder();
    for (long index = 0; index < roundCount; index++) {
      long round = index;
      window.startTask(
          1,
          () ->
              readRound(round)
                  .thenAccept(slice -> mismatchCount.add(matchesRound(slice, round) ? 0 : 1)));
    }
    window.waitUntilEmpty();
    return mismatchCount.sum();
  }

  private CompletableFuture<LogSlice> readRound(long round) {
    long firstEntryNumber = round / LOG_COUNT * ENTRIES_PER_ROUND + 1;
    return client.read(getLogName(round), firstEntryNumber, ENTRIES_PER_ROUND);
  }

  private static boolean matchesRound(LogSlice slice, long round) {
    return Arrays.deepEquals(
        slice.entries().stream().map(Entry::data).toArray(), createEntries(round).toArray());
  }

  private static String getLogName(long round) {
    return "bench/bulk/" + round % LOG_COUNT;
  }

  private static List<byte[]> createEntries(long round) {
    SplittableRandom random = new SplittableRandom(round);
    return LongStream.range(0, ENTRIES_PER_ROUND)
        .mapToObj(
            index -> {
              byte[] payload =
                  new byte[index < SMALL_ENTRIES_PER_ROUND ? SMALL_ENTRY_BYTES : LARGE_ENTRY_BYTES];
              random.nextBytes(payload);
              return payload;
            })
        .toList();
  }
}

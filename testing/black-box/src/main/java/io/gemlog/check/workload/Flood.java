package io.gemlog.check.workload;

import static io.gemlog.check.history.Request.Write.UNCONDITIONAL;

import io.gemlog.check.history.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Bursts of appends to new logs, sent without waiting for their outcomes. */
record Flood(EntrySizes sizes, int logCount, int burstCount, int burstSize, Duration interval) {
  /** Overloads one shard with 150 MB. */
  static final Flood MEDIUM_ENTRIES =
      new Flood(EntrySizes.MEDIUM, 1, 3000, 1, Duration.ofMillis(1));

  /** Overloads one shard with 100 MB, in the largest buffers. */
  static final Flood LARGE_ENTRIES = new Flood(EntrySizes.LARGE, 1, 120, 1, Duration.ofMillis(25));

  /** Leaves long backlogs in many shards if a server fails. */
  static final Flood SMALL_ENTRIES =
      new Flood(EntrySizes.USUAL, 16, 200, 250, Duration.ofMillis(25));

  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  /** Returns once the logs are read and deleted, which bounds the use of the disks. */
  void floodLogs(RecordingClient baseClient, String prefix, RandomGenerator random) {
    RecordingClient client = baseClient.withTimeout(TIMEOUT);
    List<String> logs = IntStream.range(0, logCount).mapToObj(index -> prefix + index).toList();
    baseClient.openSubscription(logs.getFirst(), 1);
    List<CompletableFuture<Operation>> calls = new ArrayList<>();
    for (int burst = 0; burst < burstCount; burst++) {
      for (int index = 0; index < burstSize; index++) {
        String log = logs.get(random.nextInt(1 + random.nextInt(logCount)));
        calls.add(
            client.sendRequest(
                log, client.recorder().createAppend(sizes, 1, UNCONDITIONAL, false)));
      }
      LockSupport.parkNanos(interval.toNanos());
    }
    calls.forEach(CompletableFuture::join);
    for (String log : logs) {
      baseClient.readWholeLog(log);
      baseClient.deleteLog(log);
    }
  }
}

package io.gemlog.check.workload;

import static io.gemlog.check.history.Request.Write.UNCONDITIONAL;

import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Appends large entries to one log without waiting, to overload its shard. */
final class Flood {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final Duration INTERVAL = Duration.ofMillis(1);
  private static final int APPEND_COUNT = 3000;

  private Flood() {}

  /** Returns once the log is read and deleted, which bounds the use of the disks. */
  static void floodLog(RecordingClient baseClient, String log) {
    RecordingClient client = baseClient.withTimeout(TIMEOUT);
    List<CompletableFuture<Operation>> calls = new ArrayList<>();
    while (calls.size() < APPEND_COUNT) {
      long value = Payloads.toBulkValue(client.recorder().reserveValues(1));
      calls.add(client.sendRequest(log, new Request.Append(value, 1, UNCONDITIONAL, false)));
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
    calls.forEach(CompletableFuture::join);
    baseClient.sendRequest(log, new Request.Read(1, APPEND_COUNT)).join();
    baseClient.sendRequest(log, new Request.Delete()).join();
  }
}

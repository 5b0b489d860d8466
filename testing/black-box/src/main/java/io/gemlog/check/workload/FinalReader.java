package io.gemlog.check.workload;

import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Reads every written log in full, then lets the open subscriptions reach the ends. */
final class FinalReader {
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration SUBSCRIBER_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int PAGE_ENTRY_COUNT = 5000;
  private static final int CONCURRENT_LOG_COUNT = 32;

  private final RecordingClient client;
  private final Instant retryDeadline = Instant.now().plus(RETRY_TIMEOUT);
  private final Map<String, Long> lastEntryNumbers = new ConcurrentHashMap<>();

  FinalReader(RecordingClient client) {
    this.client = client;
  }

  void readAllLogs() throws InterruptedException {
    List<String> logs =
        client.recorder().awaitOperations().stream()
            .filter(operation -> !(operation.request() instanceof Request.ListLogs))
            .map(Operation::log)
            .distinct()
            .toList();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(CONCURRENT_LOG_COUNT, Thread.ofVirtual().factory())) {
      logs.forEach(log -> executor.execute(() -> readLog(log)));
    }
    Instant deadline = Instant.now().plus(SUBSCRIBER_TIMEOUT);
    for (RecordingSubscriber subscriber : client.recorder().getSubscribers()) {
      long lastEntryNumber = lastEntryNumbers.getOrDefault(subscriber.getLog(), 0L);
      while (subscriber.isWaitingFor(lastEntryNumber) && Instant.now().isBefore(deadline)) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private void readLog(String log) {
    long fromEntryNumber = 1;
    boolean progressed = false;
    while (progressed || Instant.now().isBefore(retryDeadline)) {
      Request read = new Request.Read(fromEntryNumber, PAGE_ENTRY_COUNT);
      progressed = false;
      if (client.sendRequest(log, read).join().outcome() instanceof Outcome.Slice slice) {
        lastEntryNumbers.put(log, slice.lastEntryNumber());
        if (slice.entries().size() < PAGE_ENTRY_COUNT) {
          return;
        }
        fromEntryNumber = Math.max(fromEntryNumber, slice.firstEntryNumber()) + PAGE_ENTRY_COUNT;
        progressed = true;
      }
    }
  }
}

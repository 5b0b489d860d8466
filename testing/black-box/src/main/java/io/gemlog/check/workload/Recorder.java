package io.gemlog.check.workload;

import io.gemlog.check.history.FaultWindow;
import io.gemlog.check.history.History;
import io.gemlog.check.history.ModelCheck;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Collects a history from any number of threads. */
public final class Recorder {
  /** A request without an outcome after this time has exceeded every timeout of the workload. */
  static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(60);

  private final long originNanos = System.nanoTime();
  private final AtomicLong nextValue = new AtomicLong();
  private final AtomicInteger lastHttpClientId = new AtomicInteger();
  private final Queue<CompletableFuture<Operation>> operations = new ConcurrentLinkedQueue<>();
  private final Queue<RecordingSubscriber> subscribers = new ConcurrentLinkedQueue<>();
  private final Queue<ModelCheck> modelChecks = new ConcurrentLinkedQueue<>();

  /** Returns the time since the start of the history. */
  public long getTimeNanos() {
    return System.nanoTime() - originNanos;
  }

  /** Returns an append of consecutive values that no other entry has. */
  Request.Append createAppend(
      EntrySizes sizes, int entryCount, long expectedLastEntryNumber, boolean chained) {
    long firstValue = sizes.firstValue + nextValue.getAndAdd(entryCount);
    return new Request.Append(firstValue, entryCount, expectedLastEntryNumber, chained);
  }

  /** HTTP promises no order after an unknown outcome, so each call counts as a separate client. */
  int createHttpClientId() {
    return lastHttpClientId.decrementAndGet();
  }

  /** Makes {@code call} and records it. The result never completes exceptionally. */
  CompletableFuture<Operation> recordCall(
      int clientId, String log, Request request, Supplier<CompletableFuture<Outcome>> call) {
    long startNanos = getTimeNanos();
    CompletableFuture<Operation> operation =
        call.get()
            .orTimeout(OUTCOME_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
            .exceptionally(failure -> new Outcome.Undocumented(failure.toString()))
            .thenApply(
                outcome ->
                    new Operation(clientId, log, request, outcome, startNanos, getTimeNanos()));
    operations.add(operation);
    return operation;
  }

  RecordingSubscriber createSubscriber(String log, long fromEntryNumber) {
    RecordingSubscriber subscriber = new RecordingSubscriber(this, log, fromEntryNumber);
    subscribers.add(subscriber);
    return subscriber;
  }

  void recordModelCheck(ModelCheck check) {
    modelChecks.add(check);
  }

  List<RecordingSubscriber> getSubscribers() {
    return List.copyOf(subscribers);
  }

  /** Waits for the outcome of each recorded call. */
  List<Operation> awaitOperations() {
    return operations.stream().map(CompletableFuture::join).toList();
  }

  History createHistory(List<FaultWindow> faults, long finalReadNanos) {
    return new History(
        awaitOperations(),
        subscribers.stream().map(RecordingSubscriber::getTrace).toList(),
        List.copyOf(modelChecks),
        faults,
        finalReadNanos);
  }
}

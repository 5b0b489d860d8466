package io.gemlog.check.workload;

import static io.gemlog.check.history.Request.Write.UNCONDITIONAL;

import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import io.gemlog.client.AppendPipeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One client's use of one log. It runs on one thread, and waits for each action's outcomes. */
final class LogUser {
  enum Action {
    APPEND,
    APPEND_IF,
    APPEND_IF_WITHOUT_WAITING,
    APPEND_WITHOUT_WAITING,
    APPEND_PIPELINE,
    APPEND_OVERSIZED_BATCH,
    READ_LAST,
    READ_RANGE,
    READ_LONG_RANGE,
    READ_BOUNDED,
    READ_TWICE,
    READ_PROPERTY,
    TRIM,
    DELETE,
    SUBSCRIBE,
    SUBSCRIBE_FAR_BEHIND
  }

  /** The short timeouts cause rejections and unknown outcomes, some even without a fault. */
  private static final List<Duration> TIMEOUTS =
      List.of(2, 50, 300, 300, 1500, 1500, 10_000, 10_000).stream()
          .map(millis -> Duration.ofMillis(millis))
          .toList();

  private static final int OVERSIZED_ENTRY_COUNT = (1 << 20) + 1;
  private static final int MAX_BATCH_SIZE = 8;
  private static final int MAX_PIPELINE_DEPTH = 8;
  private static final int MAX_READ_SIZE = 16;
  private static final int MAX_LONG_READ_SIZE = 30_000;
  private static final int MAX_TRIM_DISTANCE = 50;
  private static final int MAX_SUBSCRIPTION_BACKLOG = 200;

  private final RecordingClient baseClient;
  private final String log;
  private final EntrySizes sizes;
  private final RandomGenerator random;
  private final BoundedReads boundedReads;
  private long sentEntryCount;
  private long lastEntryNumber;
  private @Nullable RecordingSubscriber subscriber;

  LogUser(RecordingClient client, String log, RandomGenerator random) {
    this(client, log, EntrySizes.USUAL, random);
  }

  LogUser(RecordingClient client, String log, EntrySizes sizes, RandomGenerator random) {
    this.baseClient = client;
    this.log = log;
    this.sizes = sizes;
    this.random = random;
    this.boundedReads = new BoundedReads(random);
  }

  long getSentEntryCount() {
    return sentEntryCount;
  }

  void performAction(Action action) {
    RecordingClient client = baseClient.withTimeout(TIMEOUTS.get(random.nextInt(TIMEOUTS.size())));
    switch (action) {
      case APPEND -> runRequest(client, createAppend(UNCONDITIONAL, false));
      case APPEND_IF -> {
        runRequest(client, new Request.ReadLast(0));
        runRequest(client, createAppend(lastEntryNumber, false));
      }
      case APPEND_IF_WITHOUT_WAITING -> appendIfWithoutWaiting(client);
      case APPEND_WITHOUT_WAITING -> appendWithoutWaiting(client);
      case APPEND_PIPELINE -> appendThroughPipeline(client);
      case APPEND_OVERSIZED_BATCH ->
          runRequest(
              client,
              client.recorder().createAppend(sizes, OVERSIZED_ENTRY_COUNT, UNCONDITIONAL, false));
      case READ_LAST -> runRequest(client, new Request.ReadLast(random.nextInt(MAX_READ_SIZE)));
      case READ_RANGE -> runRequest(client, pickRange(MAX_READ_SIZE));
      case READ_LONG_RANGE -> runRequest(client, pickRange(MAX_LONG_READ_SIZE));
      case READ_BOUNDED -> {
        long before = random.nextBoolean() ? Long.MAX_VALUE : pickEntryNumber(Long.MAX_VALUE);
        runRequest(client, boundedReads.drawRead(before, MAX_READ_SIZE));
      }
      case READ_TWICE -> { // The second answer can come from a server's read cache.
        runRequest(client, new Request.ReadLast(MAX_READ_SIZE));
        runRequest(client, new Request.ReadLast(MAX_READ_SIZE));
      }
      case READ_PROPERTY -> runRequest(client, new Request.ReadProperty());
      case TRIM ->
          runRequest(client, new Request.Trim(pickEntryNumber(MAX_TRIM_DISTANCE), pickCondition()));
      case DELETE -> runRequest(client, new Request.Delete(pickCondition()));
      case SUBSCRIBE -> replaceSubscription(client, MAX_SUBSCRIPTION_BACKLOG);
      case SUBSCRIBE_FAR_BEHIND -> replaceSubscription(client, MAX_LONG_READ_SIZE);
    }
  }

  private void replaceSubscription(RecordingClient client, int maxBacklog) {
    if (subscriber != null) {
      subscriber.cancelSubscription();
    }
    subscriber = client.openSubscription(log, pickEntryNumber(maxBacklog));
  }

  /**
   * Only a call that continues an incomplete append is chained to it. The calls are therefore made
   * in one callback on the client's event loop, during which no answer can arrive.
   */
  private void appendIfWithoutWaiting(RecordingClient client) {
    Thread userThread = Thread.currentThread();
    List<CompletableFuture<Operation>> calls = new ArrayList<>();
    client
        .sendRequest(log, new Request.ReadLast(0))
        .thenAccept(
            read -> {
              if (!Thread.currentThread().equals(userThread)
                  && read.outcome() instanceof Outcome.Slice(_, _, long last, _)) {
                sendChain(client, last, calls);
              }
            })
        .join();
    calls.forEach(this::awaitOutcome);
  }

  private void sendChain(
      RecordingClient client, long expected, List<CompletableFuture<Operation>> calls) {
    int depth = pickPipelineDepth();
    long nextExpected = expected;
    do {
      Request.Append append = createAppend(nextExpected, !calls.isEmpty());
      calls.add(client.sendRequest(log, append));
      nextExpected += append.entryCount();
    } while (calls.size() < depth && !calls.getLast().isDone());
  }

  private void appendWithoutWaiting(RecordingClient client) {
    List<CompletableFuture<Operation>> calls = new ArrayList<>();
    for (int remaining = pickPipelineDepth(); remaining > 0; remaining--) {
      calls.add(client.sendRequest(log, createAppend(UNCONDITIONAL, false)));
    }
    calls.forEach(this::awaitOutcome);
  }

  private void appendThroughPipeline(RecordingClient client) {
    long expected = lastEntryNumber;
    AppendPipeline pipeline = client.client().createPipeline(log, expected);
    List<CompletableFuture<Operation>> calls = new ArrayList<>();
    for (int remaining = pickPipelineDepth(); remaining > 0; remaining--) {
      Request.Append append = createAppend(expected, !calls.isEmpty());
      calls.add(client.sendThroughPipeline(log, pipeline, append));
      expected += append.entryCount();
      if (random.nextInt(MAX_PIPELINE_DEPTH) == 0) {
        calls.getLast().join(); // The chain also binds a call that follows a completed future.
      }
    }
    calls.forEach(this::awaitOutcome);
  }

  /**
   * Most batches have one entry, so that another writer's entry often makes a later condition true.
   */
  private Request.Append createAppend(long expectedLastEntryNumber, boolean chained) {
    int entryCount = random.nextInt(4) == 0 ? 1 + random.nextInt(MAX_BATCH_SIZE) : 1;
    sentEntryCount += entryCount;
    return baseClient.recorder().createAppend(sizes, entryCount, expectedLastEntryNumber, chained);
  }

  private Request pickRange(int maxEntries) {
    return new Request.Read(pickEntryNumber(Long.MAX_VALUE), 1 + random.nextInt(maxEntries));
  }

  private long pickCondition() {
    return random.nextBoolean() ? lastEntryNumber : UNCONDITIONAL;
  }

  private int pickPipelineDepth() {
    return random.nextInt(2, MAX_PIPELINE_DEPTH + 1);
  }

  /** Returns a number up to {@code maxDistance} below the next one that this user knows. */
  private long pickEntryNumber(long maxDistance) {
    return lastEntryNumber + 1 - random.nextLong(Math.min(maxDistance, lastEntryNumber) + 1);
  }

  private void runRequest(RecordingClient client, Request request) {
    awaitOutcome(client.sendRequest(log, request));
  }

  private void awaitOutcome(CompletableFuture<Operation> call) {
    Operation operation = call.join();
    boundedReads.recordOutcome(operation.outcome());
    long observed =
        switch (operation.outcome()) {
          case Outcome.Acknowledged(_, long last, _) -> last;
          case Outcome.Slice(_, _, long last, _) -> last;
          case Outcome.Conflict(long last) -> last;
          default -> 0;
        };
    lastEntryNumber = Math.max(lastEntryNumber, observed);
  }
}

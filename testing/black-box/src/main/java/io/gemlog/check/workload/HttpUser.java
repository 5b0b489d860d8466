package io.gemlog.check.workload;

import static io.gemlog.check.history.Request.Write.UNCONDITIONAL;

import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Reads and appends to one log through HTTP, on one thread. Meanwhile, nobody trims or deletes it.
 */
final class HttpUser {
  private static final int MAX_READ_SIZE = 8;
  private static final int APPENDS_PER_BOUNDED_READ = 4;
  private static final int MAX_ATTEMPTS = 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final HttpTransport transport;
  private final Recorder recorder;
  private final String log;
  private final EntrySizes sizes;
  private final RandomGenerator random;
  private final BoundedReads boundedReads;
  private long lastEntryNumber;
  private long sentEntryCount;
  private long producerEpoch;
  private long producerSequence;

  HttpUser(
      HttpTransport transport,
      Recorder recorder,
      String log,
      EntrySizes sizes,
      RandomGenerator random) {
    this.transport = transport;
    this.recorder = recorder;
    this.log = log;
    this.sizes = sizes;
    this.random = random;
    this.boundedReads = new BoundedReads(random);
  }

  long getSentEntryCount() {
    return sentEntryCount;
  }

  /** Reads the end of the log, then appends with or without a condition and producer headers. */
  void readAndAppend() {
    int readSize = 1 + random.nextInt(getMaxReadSize());
    long expected = UNCONDITIONAL;
    if (recordCall(new Request.ReadLast(readSize), () -> transport.sendRead(log, readSize, random))
        instanceof Outcome.Slice slice) {
      lastEntryNumber = Math.max(lastEntryNumber, slice.lastEntryNumber());
      expected = random.nextBoolean() ? slice.lastEntryNumber() : UNCONDITIONAL;
      boundedReads.recordOutcome(slice);
    }
    Request.Append append = recorder.createAppend(sizes, 1, expected, false);
    sentEntryCount++;
    boolean asProducer = random.nextBoolean();
    recordCall(
        append,
        () -> asProducer ? appendAsProducer(append) : sendAppend(createPost(append), append));
    if (lastEntryNumber > 0 && random.nextInt(APPENDS_PER_BOUNDED_READ) == 0) {
      var read = boundedReads.drawRead(2 + random.nextLong(lastEntryNumber), MAX_READ_SIZE);
      recordCall(read, () -> transport.sendBoundedRead(log, read, random));
    }
  }

  /** A read that may exceed one response must ask for no more entries than the log has. */
  private int getMaxReadSize() {
    return sizes == EntrySizes.USUAL
        ? MAX_READ_SIZE
        : Math.clamp(lastEntryNumber, 1, MAX_READ_SIZE);
  }

  /** Repeats the request on any server after an unknown outcome. It must be stored at most once. */
  private Outcome appendAsProducer(Request.Append append) {
    Outcome outcome = sendAsProducer(append);
    for (int count = 1; outcome instanceof Outcome.Unknown && count < MAX_ATTEMPTS; count++) {
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
      Outcome retryOutcome = sendAsProducer(append);
      if (!(retryOutcome instanceof Outcome.Rejected)) {
        outcome = retryOutcome;
      }
    }
    if (outcome instanceof Outcome.Acknowledged || outcome instanceof Outcome.Duplicate) {
      producerSequence++;
    } else if (outcome instanceof Outcome.Unknown) {
      producerEpoch++;
      producerSequence = 0;
    }
    return outcome;
  }

  private Outcome sendAsProducer(Request.Append append) {
    return sendAppend(
        createPost(append)
            .header("Producer-Id", "verify")
            .header("Producer-Epoch", Long.toString(producerEpoch))
            .header("Producer-Seq", Long.toString(producerSequence)),
        append);
  }

  private Outcome sendAppend(HttpRequest.Builder head, Request.Append append) {
    return transport.sendAppend(head, Payloads.encodeValue(append.firstValue()));
  }

  private HttpRequest.Builder createPost(Request.Append append) {
    HttpRequest.Builder request =
        transport.createRequest(log, random).header("Content-Type", "application/octet-stream");
    return append.isConditional()
        ? request.header("If-Match", "\"" + append.expectedLastEntryNumber() + "\"")
        : request;
  }

  private Outcome recordCall(Request request, Supplier<Outcome> call) {
    return recorder
        .recordCall(
            recorder.createHttpClientId(),
            log,
            request,
            () -> CompletableFuture.supplyAsync(call, Runnable::run))
        .join()
        .outcome();
  }
}

package io.gemlog.cli.sweep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.Polling;
import io.gemlog.protocol.Entry;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/**
 * An ordinary user of other logs during a probe. It appends, reads and follows through the Java
 * client with its default timeout, and appends and reads through HTTP on the probed server.
 */
final class BaselineClient implements AutoCloseable {
  private static final int LOG_COUNT = 12;
  private static final Duration INTERVAL = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final GemlogClient client;
  private final HttpClient http;
  private final URI httpLog;
  private final String authorization;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final LongAccumulator maxNativeMillis = new LongAccumulator(Math::max, 0);
  private final LongAccumulator maxHttpMillis = new LongAccumulator(Math::max, 0);
  private final LongAccumulator minCopyCount = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAdder httpRetryCount = new LongAdder();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private volatile boolean stopped;

  /** Returns once every connection is open and has served a request. */
  BaselineClient(Sweep sweep) throws IOException, InterruptedException {
    client = sweep.cluster.createClientBuilder().build();
    http = sweep.createHttpClient(HttpClient.Version.HTTP_1_1);
    httpLog = URI.create(sweep.server.getHttpUrl() + "/v1/stream/baseline/http");
    authorization = "Bearer " + sweep.getToken();
    client.append("baseline/http", new byte[1]).join();
    useHttpLog();
    for (int index = 0; index < LOG_COUNT; index++) {
      String log = "baseline/" + index;
      BlockingQueue<Entry> deliveries = new LinkedBlockingQueue<>();
      client.subscribe(log, 1).subscribe(new Follower(deliveries));
      useLog(log, deliveries);
      startLoop(maxNativeMillis, _ -> useLog(log, deliveries));
    }
    startLoop(maxHttpMillis, _ -> useHttpLog());
  }

  private void useLog(String log, BlockingQueue<Entry> deliveries) throws InterruptedException {
    byte[] data = UUID.randomUUID().toString().getBytes(UTF_8);
    minCopyCount.accumulate(client.append(log, data).join().copyCount());
    assertThat(client.readLast(log, 1).join().entries().getFirst().data()).isEqualTo(data);
    Entry delivered = deliveries.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(requireNonNull(delivered, "delivery timed out").data()).isEqualTo(data);
  }

  private void useHttpLog() throws IOException {
    sendUntilSuccess(
        HttpRequest.newBuilder(httpLog)
            .header("Content-Type", "application/octet-stream")
            .POST(HttpRequest.BodyPublishers.ofString("entry")));
    sendUntilSuccess(HttpRequest.newBuilder(URI.create(httpLog + "?last=1")));
  }

  private void sendUntilSuccess(HttpRequest.Builder request) throws IOException {
    request.timeout(TIMEOUT).header("Authorization", authorization);
    Polling.Condition attempt =
        () -> {
          boolean succeeded =
              http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
                  .handle((response, failure) -> failure == null && response.statusCode() < 300)
                  .join();
          httpRetryCount.add(succeeded ? 0 : 1);
          return succeeded;
        };
    assertThat(Polling.waitUntil(TIMEOUT, attempt)).as("HTTP success within the timeout").isTrue();
  }

  private void startLoop(LongAccumulator maxMillis, Sweep.Step step) {
    threads.execute(
        () -> {
          try {
            for (int index = 0; !stopped; index++) {
              long startNanos = System.nanoTime();
              step.run(index);
              maxMillis.accumulate(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
              Thread.sleep(INTERVAL);
            }
          } catch (Exception | AssertionError e) {
            failures.add(e.toString());
          }
        });
  }

  /** Completes the open requests, and returns every failure. */
  List<String> stopRequests() {
    stopped = true;
    threads.close();
    return List.copyOf(failures);
  }

  @Override
  public void close() {
    stopRequests();
    client.close();
    http.shutdownNow();
  }

  @Override
  public String toString() {
    return "maxNativeMillis=%s maxHttpMillis=%s httpRetryCount=%s minCopyCount=%s"
        .formatted(maxNativeMillis, maxHttpMillis, httpRetryCount, minCopyCount);
  }

  private final class Follower implements Flow.Subscriber<Entry> {
    private final Queue<Entry> deliveries;

    Follower(Queue<Entry> deliveries) {
      this.deliveries = deliveries;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(Entry entry) {
      deliveries.add(entry);
    }

    @Override
    public void onError(Throwable failure) {
      failures.add(failure.toString());
    }

    @Override
    public void onComplete() {
      failures.add("the subscription completed");
    }
  }
}

package io.gemlog.bench.feed;

import static io.gemlog.protocol.Checks.checkArgument;
import static io.gemlog.protocol.Checks.checkState;

import io.gemlog.bench.load.Load;
import io.gemlog.bench.result.Measurement;
import io.gemlog.client.ClientBuilder;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Follows the change feed of all logs beside a workload. It takes the lag from appends of its own
 * to new logs, which are spread over all shards. One thread controls it.
 */
public final class FeedMonitor implements AutoCloseable {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int EMPTY_POLL_COUNT = 100;
  private static final int SIGNIFICANT_DIGITS = 3;

  /**
   * The lag is from an append's due time. After the load, a new consumer lists all logs, and then
   * polls without a change.
   */
  public record Result(
      long feedChangesPerSecond,
      double feedLagP50Millis,
      double feedLagP99Millis,
      double feedLagMaxMillis,
      long feedListedLogCount,
      double feedListingSeconds,
      double feedEmptyPollP50Millis,
      double feedEmptyPollMaxMillis,
      int feedCursorCharacters) {}

  private final String probePrefix = "bench/feed/" + UUID.randomUUID() + "/";
  private final FeedSource source;
  private final GemlogClient writer;
  private final ScheduledExecutorService pacer = Executors.newSingleThreadScheduledExecutor();
  private final Map<String, Long> dueNanosByLog = new ConcurrentHashMap<>();
  private final Histogram lagNanos = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
  private final AtomicLong changeCount = new AtomicLong();
  private volatile @Nullable Throwable failure;
  private long startNanos;
  private long changesPerSecond;

  /** {@code interfaceName} is "java", or "http" for the server at {@code httpUrl}. */
  public FeedMonitor(String interfaceName, ClientBuilder clients, @Nullable String httpUrl)
      throws IOException, InterruptedException {
    checkArgument(
        interfaceName.equals("java") || (interfaceName.equals("http") && httpUrl != null),
        "--feed=%s is neither java, nor http with a local cluster",
        interfaceName);
    source =
        interfaceName.equals("java") || httpUrl == null
            ? new JavaFeedSource(clients.build())
            : new HttpFeedSource(httpUrl);
    writer = clients.build();
    source.followPages(
        source.readPage(FeedRequest.NOW).cursor(), this::recordPage, cause -> failure = cause);
  }

  private void recordPage(FeedPage page) {
    long nowNanos = System.nanoTime();
    changeCount.addAndGet(page.changes().size());
    for (ChangedLog change : page.changes()) {
      Long dueNanos =
          change.log().startsWith(probePrefix) ? dueNanosByLog.remove(change.log()) : null;
      if (dueNanos != null) {
        lagNanos.recordValue(nowNanos - dueNanos);
      }
    }
  }

  /** Calls {@link Load#measure}, and appends the probes meanwhile. */
  public Measurement measureLoad(Load load, Duration duration) throws InterruptedException {
    changeCount.set(0);
    startNanos = System.nanoTime();
    AtomicLong probeCount = new AtomicLong();
    var _ =
        pacer.scheduleAtFixedRate(
            () -> appendProbe(probeCount.getAndIncrement()),
            0,
            PROBE_INTERVAL_NANOS,
            TimeUnit.NANOSECONDS);
    Measurement measurement = load.measure(duration);
    pacer.close();
    changesPerSecond = Math.round(changeCount.get() * 1e9 / (System.nanoTime() - startNanos));
    return measurement;
  }

  private void appendProbe(long index) {
    String log = probePrefix + index;
    dueNanosByLog.put(log, startNanos + index * PROBE_INTERVAL_NANOS);
    writer
        .append(log, new byte[1])
        .whenComplete((_, cause) -> failure = cause == null ? failure : cause);
  }

  /**
   * Must follow the end of the load.
   *
   * @throws IllegalStateException if the feed has failed, or lacks an append after {@code timeout}
   */
  public Result finishRun(Duration timeout) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!dueNanosByLog.isEmpty() && System.nanoTime() < deadlineNanos) {
      TimeUnit.NANOSECONDS.sleep(PROBE_INTERVAL_NANOS);
    }
    checkState(
        failure == null && dueNanosByLog.isEmpty(),
        "the change feed lacks %d appends, with failure=%s",
        dueNanosByLog.size(),
        String.valueOf(failure));
    long listingStartNanos = System.nanoTime();
    long listedCount = 0;
    String cursor = FeedRequest.START;
    for (boolean upToDate = false; !upToDate; ) {
      FeedPage page = source.readPage(cursor);
      listedCount += page.changes().size();
      cursor = page.cursor();
      upToDate = page.upToDate();
    }
    long listingNanos = System.nanoTime() - listingStartNanos;
    Histogram pollNanos = new Histogram(SIGNIFICANT_DIGITS);
    for (int remaining = EMPTY_POLL_COUNT; remaining > 0; remaining--) {
      long pollStartNanos = System.nanoTime();
      cursor = source.readPage(cursor).cursor();
      pollNanos.recordValue(System.nanoTime() - pollStartNanos);
    }
    return new Result(
        changesPerSecond,
        getMillis(lagNanos, 50),
        getMillis(lagNanos, 99),
        getMillis(lagNanos, 100),
        listedCount,
        Math.round(listingNanos / 1e7) / 100.0,
        getMillis(pollNanos, 50),
        getMillis(pollNanos, 100),
        cursor.length());
  }

  private static double getMillis(Histogram nanos, double percentile) {
    return Math.round(nanos.getValueAtPercentile(percentile) / 1e4) / 100.0;
  }

  @Override
  public void close() {
    pacer.shutdownNow();
    source.close();
    writer.close();
  }
}

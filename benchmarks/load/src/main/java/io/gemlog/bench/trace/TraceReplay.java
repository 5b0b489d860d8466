package io.gemlog.bench.trace;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.bench.driver.FullDriver;
import io.gemlog.bench.driver.GemlogDriver;
import io.gemlog.bench.result.Findings;
import io.gemlog.bench.result.Interval;
import io.gemlog.bench.result.Measurement;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.result.RunResult;
import io.gemlog.client.ClientBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/**
 * Replays editing traces into many new logs at once, one transaction per entry, pipelined. Live
 * subscribers and, afterwards, a fresh reader must each reproduce every log's end content.
 *
 * <pre>{@code
 * try (TraceReplay replay = TraceReplay.start(builder, traces, new Options(100, 2, 0))) {
 *   replay.waitUntilProgress(0.3, timeout);
 *   server.kill();
 *   RunResult result = replay.awaitResult(timeout);
 * }
 * }</pre>
 */
public final class TraceReplay implements AutoCloseable {
  /** Writers and subscribers use these clients. The reader uses one more, which is idle so far. */
  private static final int LIVE_CLIENT_COUNT = 4;

  private static final long IDLE_PARK_NANOS = 100_000;

  /**
   * The size and speed of a replay.
   *
   * @param logCount log {@code i} gets trace {@code i} modulo the number of traces
   * @param rate appends per second over all logs, or 0 for as fast as the pipelines allow
   */
  public record Options(int logCount, int subscribersPerLog, double rate) {
    public Options {
      checkArgument(logCount > 0, "logCount=%d is not positive", logCount);
      checkArgument(subscribersPerLog >= 0, "subscribersPerLog=%d is negative", subscribersPerLog);
      checkArgument(rate >= 0, "rate=%s is negative", rate);
    }
  }

  private final FullDriver driver;
  private final double rate;
  private final Metrics metrics = new Metrics();
  private final Findings violations = new Findings();
  private final String logPrefix = "trace/" + UUID.randomUUID() + "/";
  private final List<String> logNames = new ArrayList<>();
  private final List<LogReplay> logs = new ArrayList<>();
  private final CompletableFuture<List<Interval>> series = new CompletableFuture<>();
  private volatile boolean stopped;

  /** Starts a replay on clients of its own. Their timeout must outlast any fault. */
  public static TraceReplay start(
      ClientBuilder builder, List<EditingTrace> traces, Options options) {
    checkArgument(!traces.isEmpty(), "traces is empty");
    int clientCount = LIVE_CLIENT_COUNT + 1;
    return start(new GemlogDriver(builder, clientCount, LIVE_CLIENT_COUNT), traces, options);
  }

  static TraceReplay start(FullDriver driver, List<EditingTrace> traces, Options options) {
    TraceReplay replay = new TraceReplay(driver, traces, options);
    Thread.ofPlatform().daemon().name("trace-sampler").start(replay::collectSeries);
    Thread.ofPlatform().daemon().name("trace-writer").start(replay::appendAll);
    return replay;
  }

  private TraceReplay(FullDriver driver, List<EditingTrace> traces, Options options) {
    this.driver = driver;
    rate = options.rate();
    for (int index = 0; index < options.logCount(); index++) {
      EditingTrace trace = traces.get(index % traces.size());
      String name = logPrefix + index;
      LogReplay log =
          new LogReplay(driver, metrics, violations, trace, name, index % LIVE_CLIENT_COUNT);
      for (int offset = 1; offset <= options.subscribersPerLog(); offset++) {
        log.addSubscriber((index + offset) % LIVE_CLIENT_COUNT);
      }
      logNames.add(name);
      logs.add(log);
    }
  }

  public List<String> getLogNames() {
    return List.copyOf(logNames);
  }

  public Metrics getMetrics() {
    return metrics;
  }

  /** Returns the share of all transactions whose appends have completed, from 0 to 1. */
  public double getProgress() {
    long totalCount = logs.stream().mapToLong(LogReplay::getTransactionCount).sum();
    long completedCount = logs.stream().mapToLong(LogReplay::getCompletedCount).sum();
    return totalCount == 0 ? 1 : (double) completedCount / totalCount;
  }

  /** Returns when the progress reaches {@code share}, or failed appends have ended the replay. */
  public void waitUntilProgress(double share, Duration timeout)
      throws InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (getProgress() < share && !series.isDone()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException(
            "progress=%.3f is below %.3f after %s".formatted(getProgress(), share, timeout));
      }
      Thread.sleep(1);
    }
  }

  /**
   * Waits for the appends and deliveries, reads every log, and returns the result. Each document
   * that differs from the end content, after a failed append or the timeout too, is a violation.
   */
  public RunResult awaitResult(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!series.isDone() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(10);
    }
    stopped = true;
    List<Interval> intervals = series.join();
    CompletableFuture.allOf(
            logs.stream()
                .map(log -> log.verify(LIVE_CLIENT_COUNT))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    Measurement measurement = new Measurement(rate, intervals, metrics.collectInterval());
    return RunResult.of(measurement, violations, metrics.getErrors(), logs.size());
  }

  private void collectSeries() {
    try {
      series.complete(
          metrics.collectSeries(
              Duration.ofDays(1), () -> stopped || logs.stream().allMatch(LogReplay::isFinished)));
    } catch (InterruptedException | RuntimeException e) {
      series.completeExceptionally(e);
    }
  }

  private void appendAll() {
    long startNanos = System.nanoTime();
    long sentCount = 0;
    List<LogReplay> unfinished = new ArrayList<>(logs);
    while (!stopped && !unfinished.isEmpty()) {
      long previousCount = sentCount;
      for (LogReplay log : unfinished) {
        if (log.canAppend()) {
          long dueNanos =
              rate == 0 ? System.nanoTime() : startNanos + (long) (sentCount * 1e9 / rate);
          while (dueNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
          }
          log.appendNext(dueNanos);
          sentCount++;
        }
      }
      unfinished.removeIf(LogReplay::isSendingFinished);
      if (sentCount == previousCount) {
        LockSupport.parkNanos(IDLE_PARK_NANOS);
      }
    }
  }

  @Override
  public void close() {
    stopped = true;
    driver.close();
  }
}

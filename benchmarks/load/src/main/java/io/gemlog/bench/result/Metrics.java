package io.gemlog.bench.result;

import io.gemlog.bench.driver.AppendOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/**
 * Records completions from any number of threads without contention: each thread has its own
 * histograms. One thread at a time collects intervals. Times are {@link System#nanoTime} values.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals index arrays on the hot path, and are never stored.
public final class Metrics {
  private static final int FULL_COPY_COUNT = 3;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long POLL_NANOS = 10_000_000;

  private final List<SingleWriterRecorder[]> allRecorders = new CopyOnWriteArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // The recorders belong to this instance.
  private final ThreadLocal<SingleWriterRecorder[]> threadRecorders =
      ThreadLocal.withInitial(this::createRecorders);

  private final LongAdder[] adders =
      Stream.generate(LongAdder::new).limit(Counter.values().length).toArray(LongAdder[]::new);
  private final Map<Counter, LongSupplier> sources = new EnumMap<>(Counter.class);
  private final Map<Counter, LongSupplier> gauges = new EnumMap<>(Counter.class);
  private final long[] previousTotals = new long[adders.length];
  private final SaveTimeline saveTimeline = new SaveTimeline();
  private final Findings errors = new Findings();
  private long intervalStartNanos = System.nanoTime();

  public Metrics() {
    for (Counter counter : Counter.values()) {
      sources.put(counter, getAdder(counter)::sum);
    }
    setSource(Counter.PROCESS_CPU_NANOS, () -> sumCpuNanos(List.of(ProcessHandle.current())));
  }

  /** Takes a counter from a running total. An interval in which the total falls counts 0. */
  public synchronized void setSource(Counter counter, LongSupplier total) {
    sources.put(counter, total);
    previousTotals[counter.ordinal()] = total.getAsLong();
  }

  /** Makes each interval count its final {@code value} once for each of its milliseconds. */
  public synchronized void setGauge(Counter counter, LongSupplier value) {
    gauges.put(counter, value);
  }

  public void incrementCounter(Counter counter) {
    getAdder(counter).increment();
  }

  public static long sumCpuNanos(List<ProcessHandle> processes) {
    return processes.stream()
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToLong(Duration::toNanos)
        .sum();
  }

  /** Records the time since {@code dueNanos}, and returns it in microseconds. */
  public long recordLatency(Latency latency, long dueNanos) {
    long micros = getMicrosSince(dueNanos);
    threadRecorders.get()[latency.ordinal()].recordValue(micros);
    return micros;
  }

  public void recordAppend(long dueNanos, AppendOutcome outcome) {
    long micros =
        switch (outcome.status()) {
          case ACKNOWLEDGED -> {
            getAdder(Counter.ACKNOWLEDGED_APPENDS).increment();
            countIfUnderReplicated(outcome);
            yield recordLatency(Latency.APPEND, dueNanos);
          }
          case CONFLICT -> {
            getAdder(Counter.CONFLICTS).increment();
            yield recordLatency(Latency.APPEND, dueNanos);
          }
          case REJECTED -> {
            recordError(Counter.REJECTED_APPENDS, outcome.message());
            yield recordLatency(Latency.REJECTION, dueNanos);
          }
          case UNKNOWN -> {
            recordError(Counter.UNKNOWN_OUTCOMES, outcome.message());
            yield getMicrosSince(dueNanos);
          }
        };
    saveTimeline.recordSave(dueNanos, micros);
  }

  /** Counts an append of an editing session, which is not part of the other logs' rates. */
  public void countSessionAppend(AppendOutcome outcome) {
    switch (outcome.status()) {
      case ACKNOWLEDGED -> countIfUnderReplicated(outcome);
      case CONFLICT -> getAdder(Counter.EDIT_CONFLICTS).increment();
      case REJECTED -> recordError(Counter.REJECTED_APPENDS, outcome.message());
      case UNKNOWN -> recordError(Counter.UNKNOWN_OUTCOMES, outcome.message());
    }
  }

  private void countIfUnderReplicated(AppendOutcome outcome) {
    if (outcome.copyCount() < FULL_COPY_COUNT) {
      getAdder(Counter.UNDER_REPLICATED_APPENDS).increment();
    }
  }

  public void recordError(Counter counter, String message) {
    getAdder(counter).increment();
    errors.add(message);
  }

  /** Returns all errors so far, including those outside any measurement. */
  public Findings getErrors() {
    return errors;
  }

  /**
   * Returns the longest wait of the completed appends that were due between two times, to within 10
   * ms of either. A failed append counts with its time to failure.
   */
  public Duration getLongestSave(long fromNanos, long toNanos) {
    return saveTimeline.getLongestSave(fromNanos, toNanos);
  }

  /** Collects an interval each second, until {@code duration} ends or {@code finished} is true. */
  public List<Interval> collectSeries(Duration duration, BooleanSupplier finished)
      throws InterruptedException {
    collectInterval();
    long startNanos = System.nanoTime();
    List<Interval> series = new ArrayList<>();
    for (long offsetNanos = 0; offsetNanos < duration.toNanos(); offsetNanos += SECOND_NANOS) {
      long endNanos = startNanos + Math.min(offsetNanos + SECOND_NANOS, duration.toNanos());
      while (endNanos - System.nanoTime() > 0 && !finished.getAsBoolean()) {
        TimeUnit.NANOSECONDS.sleep(Math.min(POLL_NANOS, endNanos - System.nanoTime()));
      }
      series.add(collectInterval());
      if (finished.getAsBoolean()) {
        break;
      }
    }
    return series;
  }

  /** Returns what was recorded since the previous call. */
  public synchronized Interval collectInterval() {
    long nowNanos = System.nanoTime();
    double seconds = (nowNanos - intervalStartNanos) / 1e9;
    intervalStartNanos = nowNanos;
    Map<Counter, Long> counts = new EnumMap<>(Counter.class);
    sources.forEach(
        (counter, source) -> {
          long total = source.getAsLong();
          counts.put(counter, Math.max(0, total - previousTotals[counter.ordinal()]));
          previousTotals[counter.ordinal()] = total;
        });
    gauges.forEach(
        (counter, value) -> counts.put(counter, Math.round(value.getAsLong() * seconds * 1000)));
    Map<Latency, Histogram> histograms = new EnumMap<>(Latency.class);
    for (Latency latency : Latency.values()) {
      Histogram sum = new Histogram(Interval.SIGNIFICANT_DIGITS);
      allRecorders.forEach(
          recorders -> sum.add(recorders[latency.ordinal()].getIntervalHistogram()));
      histograms.put(latency, sum);
    }
    return new Interval(seconds, counts, histograms);
  }

  private SingleWriterRecorder[] createRecorders() {
    SingleWriterRecorder[] recorders = new SingleWriterRecorder[Latency.values().length];
    Arrays.setAll(recorders, _ -> new SingleWriterRecorder(Interval.SIGNIFICANT_DIGITS));
    allRecorders.add(recorders);
    return recorders;
  }

  private LongAdder getAdder(Counter counter) {
    return adders[counter.ordinal()];
  }

  private static long getMicrosSince(long nanos) {
    return Math.max(0, System.nanoTime() - nanos) / 1000;
  }
}

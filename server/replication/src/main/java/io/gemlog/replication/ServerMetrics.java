package io.gemlog.replication;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.LatencyHistogram;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.ServerStatistics;
import io.gemlog.protocol.cluster.ServerStatistics.Activity;
import io.gemlog.protocol.cluster.ServerStatistics.HotLog;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The measurements of one data server, in memory that does not grow with the logs. Owned by the
 * loop.
 */
@SuppressWarnings("EnumOrdinal")
public final class ServerMetrics {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_SAMPLES = 2048;
  private static final int HOT_LOG_COUNT = 10;

  private final EventLoop loop;
  private final long[] values = new long[Metric.values().length];
  private final LatencyHistogram commitLatency = new LatencyHistogram();
  private LatencyHistogram intervalLatency = new LatencyHistogram();

  /** The log of every {@link #sampleStride}th write of the interval. */
  private final List<LogName> samples = new ArrayList<>();

  private long sampleStride = 1;
  private long writeCount;
  private long intervalStartNanos;
  private Activity recent = Activity.NONE;

  public ServerMetrics(EventLoop loop) {
    this.loop = loop;
    this.intervalStartNanos = loop.getNanoTime();
    loop.scheduleRepeatedly(INTERVAL_NANOS, this::endInterval);
  }

  public void add(Metric metric, long amount) {
    values[metric.ordinal()] += amount;
  }

  long get(Metric metric) {
    return values[metric.ordinal()];
  }

  public void set(Metric metric, long value) {
    values[metric.ordinal()] = value;
  }

  /** Returns the sampled times from accepting a write to committing it, since the start. */
  public LatencyHistogram getCommitLatency() {
    return commitLatency.copy();
  }

  public ServerStatistics toStatistics(int serverId) {
    return new ServerStatistics(serverId, Arrays.stream(values).boxed().toList(), recent);
  }

  void recordCommitLatency(long nanos) {
    commitLatency.recordMicros(TimeUnit.NANOSECONDS.toMicros(nanos));
    intervalLatency.recordMicros(TimeUnit.NANOSECONDS.toMicros(nanos));
  }

  void recordCommit(LogChange change) {
    if (change instanceof LogChange.Append append) {
      add(Metric.APPENDED_ENTRIES_TOTAL, append.entries().count());
      add(Metric.APPENDED_BYTES_TOTAL, append.entries().encoded().length);
    }
    if ((++writeCount & (sampleStride - 1)) == 0) {
      samples.add(change.name());
      if (samples.size() == MAX_SAMPLES) {
        halveSamples();
      }
    }
  }

  private void halveSamples() {
    for (int index = 0; index < MAX_SAMPLES / 2; index++) {
      samples.set(index, samples.get(2 * index + 1));
    }
    samples.subList(MAX_SAMPLES / 2, MAX_SAMPLES).clear();
    sampleStride *= 2;
  }

  private void endInterval() {
    double seconds = (loop.getNanoTime() - intervalStartNanos) / 1e9;
    List<HotLog> hotLogs =
        samples.stream()
            .collect(Collectors.groupingBy(name -> name, Collectors.counting()))
            .entrySet()
            .stream()
            .sorted(Map.Entry.<LogName, Long>comparingByValue().reversed())
            .limit(HOT_LOG_COUNT)
            .map(
                log ->
                    new HotLog(log.getKey(), Math.round(log.getValue() * sampleStride / seconds)))
            .toList();
    recent =
        new Activity(
            Math.round(writeCount / seconds),
            intervalLatency.getQuantileMicros(0.5),
            intervalLatency.getQuantileMicros(0.99),
            hotLogs);
    samples.clear();
    sampleStride = 1;
    writeCount = 0;
    intervalLatency = new LatencyHistogram();
    intervalStartNanos = loop.getNanoTime();
  }
}

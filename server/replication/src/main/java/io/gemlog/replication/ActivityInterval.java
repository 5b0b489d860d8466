package io.gemlog.replication;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.LatencyHistogram;
import io.gemlog.protocol.cluster.ServerStatistics.Activity;
import io.gemlog.protocol.cluster.ServerStatistics.HotLog;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes and reads of a few seconds, summarized only if somebody asks. Owned by the loop. */
final class ActivityInterval {
  /** The summary has this many logs for each of the four quantities. */
  private static final int HOT_LOG_COUNT = 10;

  final LogSampler writes = new LogSampler();
  final LogSampler writtenBytes = new LogSampler();
  final LogSampler reads = new LogSampler();
  final LogSampler readBytes = new LogSampler();
  final LatencyHistogram commitLatency = new LatencyHistogram();
  final LatencyHistogram readLatency = new LatencyHistogram();
  private final long startNanos;
  private double seconds = 1;
  private @Nullable Activity summary;

  ActivityInterval(long startNanos) {
    this.startNanos = startNanos;
  }

  void end(long nowNanos) {
    seconds = (nowNanos - startNanos) / 1e9;
  }

  /** The interval must have ended. */
  Activity getSummary() {
    if (summary == null) {
      summary =
          new Activity(
              toRate(writes.getTotal()),
              commitLatency.getQuantileMicros(0.5),
              commitLatency.getQuantileMicros(0.99),
              listHotLogs(),
              toRate(reads.getTotal()),
              readLatency.getQuantileMicros(0.99));
    }
    return summary;
  }

  private List<HotLog> listHotLogs() {
    List<Map<LogName, Long>> amounts =
        Stream.of(writes, writtenBytes, reads, readBytes).map(LogSampler::estimateAmounts).toList();
    return amounts.stream()
        .flatMap(ActivityInterval::selectHighest)
        .distinct()
        .map(
            name ->
                new HotLog(
                    name,
                    toRate(amounts.get(0).getOrDefault(name, 0L)),
                    toRate(amounts.get(1).getOrDefault(name, 0L)),
                    toRate(amounts.get(2).getOrDefault(name, 0L)),
                    toRate(amounts.get(3).getOrDefault(name, 0L))))
        .toList();
  }

  private static Stream<LogName> selectHighest(Map<LogName, Long> amounts) {
    return amounts.entrySet().stream()
        .sorted(Map.Entry.<LogName, Long>comparingByValue().reversed())
        .limit(HOT_LOG_COUNT)
        .map(Map.Entry::getKey);
  }

  private long toRate(long amount) {
    return Math.round((double) amount / seconds);
  }
}

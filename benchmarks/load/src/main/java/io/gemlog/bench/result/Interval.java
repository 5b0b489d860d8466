package io.gemlog.bench.result;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * The operations that completed during a span of time.
 *
 * @param histograms in microseconds
 */
public record Interval(
    double seconds, Map<Counter, Long> counts, Map<Latency, Histogram> histograms) {
  /** Keeps the error of a percentile under 1%, and a histogram within the CPU's cache. */
  static final int SIGNIFICANT_DIGITS = 2;

  /** Adds up the counts and histograms of {@code parts}. */
  static Interval combine(double seconds, List<Interval> parts) {
    Map<Counter, Long> counts = new EnumMap<>(Counter.class);
    Map<Latency, Histogram> histograms = new EnumMap<>(Latency.class);
    for (Interval part : parts) {
      part.counts.forEach((counter, count) -> counts.merge(counter, count, Long::sum));
      part.histograms.forEach(
          (latency, histogram) ->
              histograms
                  .computeIfAbsent(latency, _ -> new Histogram(SIGNIFICANT_DIGITS))
                  .add(histogram));
    }
    return new Interval(seconds, counts, histograms);
  }

  public long getCount(Counter counter) {
    return counts.getOrDefault(counter, 0L);
  }

  public long getCount(Latency latency) {
    Histogram histogram = histograms.get(latency);
    return histogram == null ? 0 : histogram.getTotalCount();
  }

  /** Returns the operations that failed. A conflict is an answer, not a failure. */
  @JsonIgnore
  public long getErrorCount() {
    return getCount(Counter.REJECTED_APPENDS)
        + getCount(Counter.UNKNOWN_OUTCOMES)
        + getCount(Counter.OTHER_ERRORS);
  }

  public double getRate(Counter counter) {
    return getCount(counter) / seconds;
  }

  /** Returns the mean over time of a counter that is a gauge. */
  public double getMean(Counter gauge) {
    return getRate(gauge) / 1000;
  }

  public double getRate(Latency latency) {
    return getCount(latency) / seconds;
  }

  /** Returns a percentile from 0 to 100, or 0 if nothing was recorded. */
  public double getPercentileMillis(Latency latency, double percentile) {
    Histogram histogram = histograms.get(latency);
    return histogram == null ? 0 : histogram.getValueAtPercentile(percentile) / 1e3;
  }
}

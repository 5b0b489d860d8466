package io.gemlog.bench.result;

/** One point of a latency-against-load curve. Rates are appends per second. */
public record LoadPoint(
    double offeredRate, double achievedRate, double p50Millis, double p99Millis, long errorCount) {

  /** Conflicts count as achieved, since they are answers. */
  public static LoadPoint of(Measurement measurement) {
    Interval all = measurement.sumWithDrain();
    return new LoadPoint(
        measurement.offeredRate(),
        measurement.sumSeries().getRate(Latency.APPEND),
        all.getPercentileMillis(Latency.APPEND, 50),
        all.getPercentileMillis(Latency.APPEND, 99),
        all.getErrorCount());
  }
}

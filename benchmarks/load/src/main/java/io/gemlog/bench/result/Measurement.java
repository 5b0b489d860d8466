package io.gemlog.bench.result;

import static io.gemlog.protocol.Checks.checkArgument;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One measured period of load.
 *
 * @param offeredRate appends per second; 0 if the load was not paced
 * @param series consecutive intervals of one second; the last may be shorter
 * @param drain what completed after the period. It counts for latencies and errors, not for rates
 */
public record Measurement(double offeredRate, List<Interval> series, Interval drain) {
  /** Merges the simultaneous measurements of several generator processes, second by second. */
  static Measurement merge(List<Measurement> parts) {
    List<Interval> firstSeries = parts.getFirst().series;
    for (Measurement part : parts) {
      checkArgument(
          part.series.size() == firstSeries.size(),
          "results of %d s and of %d s cannot be merged",
          firstSeries.size(),
          part.series.size());
    }
    return new Measurement(
        parts.stream().mapToDouble(Measurement::offeredRate).sum(),
        IntStream.range(0, firstSeries.size())
            .mapToObj(
                index ->
                    Interval.combine(
                        firstSeries.get(index).seconds(),
                        parts.stream().map(part -> part.series.get(index)).toList()))
            .toList(),
        Interval.combine(0, parts.stream().map(Measurement::drain).toList()));
  }

  /** Returns the sum of the series, which is the source of rates. */
  public Interval sumSeries() {
    return Interval.combine(series.stream().mapToDouble(Interval::seconds).sum(), series);
  }

  /** Returns the sum of the series and the drain, which is the source of latencies and errors. */
  public Interval sumWithDrain() {
    return Interval.combine(0, Stream.concat(series.stream(), Stream.of(drain)).toList());
  }
}

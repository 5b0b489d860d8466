package io.gemlog.bench.load;

import io.gemlog.bench.result.Interval;
import io.gemlog.bench.result.LoadPoint;
import io.gemlog.bench.result.Measurement;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.result.RunResult;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The open-loop traffic of a workload, with its checks. One thread at a time controls it. */
public interface Load extends AutoCloseable {
  Metrics getMetrics();

  /**
   * Starts the load, and returns at once.
   *
   * @param rate appends per second over all partitions, of which this one offers its share
   * @param ramp the time over which the load rises to {@code rate}
   */
  void startLoad(double rate, Duration ramp);

  /** Returns this partition's share of the rate that was last started. */
  double getOfferedRate();

  /** Continues at {@code rate}, without waiting for the outstanding operations. */
  void changeRate(double rate) throws InterruptedException;

  /** Stops the load, and waits for every outstanding operation. */
  void stopLoad() throws InterruptedException;

  /** Returns the time in which the load reaches its steady state after a change of rate. */
  Duration getStepWarmup();

  /** Returns the figures by which a search judges {@code measurement}. */
  LoadPoint createLoadPoint(Measurement measurement);

  /**
   * Ends the run, and may be called once. Subscribers must reach the end of their logs within
   * {@code deliveryTimeout}, and the logs must hold exactly what was acknowledged.
   *
   * @throws IllegalStateException if a log cannot be read
   */
  RunResult verify(Measurement measurement, Duration deliveryTimeout) throws InterruptedException;

  /** Stops the load without waiting for answers. */
  @Override
  void close();

  /** Starts the load, raises it over half of {@code warmup}, and returns when that has passed. */
  default void warmUp(double rate, Duration warmup) throws InterruptedException {
    startLoad(rate, warmup.dividedBy(2));
    Thread.sleep(warmup);
  }

  /** Measures the running load for {@code duration}, and then stops it. */
  default Measurement measure(Duration duration) throws InterruptedException {
    return measure(duration, () -> false);
  }

  /** Measures like {@link #measure(Duration)}, but ends early once {@code finished} is true. */
  default Measurement measure(Duration duration, BooleanSupplier finished)
      throws InterruptedException {
    List<Interval> series = getMetrics().collectSeries(duration, finished);
    stopLoad();
    return new Measurement(getOfferedRate(), series, getMetrics().collectInterval());
  }

  /** Replaces any running load by {@code rate}, and measures it as one step of a search. */
  default LoadPoint measureRate(double rate, Duration duration) throws InterruptedException {
    stopLoad();
    warmUp(rate, getStepWarmup());
    return createLoadPoint(measure(duration));
  }
}

package io.gemlog.bench.load;

import io.gemlog.bench.result.LoadPoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the highest rate within a latency limit, and the peak rate. The rate doubles until the
 * system falls behind; bisection then narrows the gap above the highest rate within the limit.
 */
public final class RateSearch {
  public static final double DEFAULT_P99_LIMIT_MILLIS = 10;

  private static final double MIN_ACHIEVED_SHARE = 0.9;
  private static final int MAX_DOUBLINGS = 16;

  /** Three bisections of a factor of two leave a gap of 9%. */
  private static final int BISECTION_COUNT = 3;

  /** Measures one offered rate. */
  @FunctionalInterface
  public interface Step {
    LoadPoint measureRate(double rate) throws InterruptedException;
  }

  /**
   * The outcome of a search.
   *
   * @param rateWithinLimit the highest achieved rate without errors and within the limit, or 0
   * @param points every step, by offered rate
   */
  public record Result(double rateWithinLimit, double peakRate, List<LoadPoint> points) {}

  private RateSearch() {}

  public static Result findRates(Step step, double startRate, double p99LimitMillis)
      throws InterruptedException {
    List<LoadPoint> points = new ArrayList<>();
    double passingRate = 0;
    for (double rate = startRate; points.size() < MAX_DOUBLINGS; rate *= 2) {
      LoadPoint point = step.measureRate(rate);
      points.add(point);
      if (isWithinLimit(point, p99LimitMillis)) {
        passingRate = rate;
      } else if (!isSustained(point)) {
        break;
      }
    }
    // If no rate passed, the search continues downwards, to a sixteenth of the first.
    double failingRate = passingRate == 0 ? startRate : 2 * passingRate;
    double lowRate = passingRate == 0 ? startRate / 16 : passingRate;
    for (int index = 0; index < BISECTION_COUNT; index++) {
      double rate = Math.sqrt(lowRate * failingRate);
      LoadPoint point = step.measureRate(rate);
      points.add(point);
      if (isWithinLimit(point, p99LimitMillis)) {
        lowRate = rate;
      } else {
        failingRate = rate;
      }
    }
    points.sort(Comparator.comparingDouble(LoadPoint::offeredRate));
    return new Result(
        findHighestRate(points.stream().filter(p -> isWithinLimit(p, p99LimitMillis)).toList()),
        findHighestRate(points),
        points);
  }

  private static double findHighestRate(List<LoadPoint> points) {
    return points.stream().mapToDouble(LoadPoint::achievedRate).max().orElse(0);
  }

  private static boolean isSustained(LoadPoint point) {
    return point.achievedRate() >= MIN_ACHIEVED_SHARE * point.offeredRate();
  }

  private static boolean isWithinLimit(LoadPoint point, double p99LimitMillis) {
    return isSustained(point) && point.errorCount() == 0 && point.p99Millis() <= p99LimitMillis;
  }
}

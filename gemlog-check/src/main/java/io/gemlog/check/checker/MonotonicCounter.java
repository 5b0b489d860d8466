package io.gemlog.check.checker;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Bounds on a number that never falls, from which a violation of real-time order follows. */
final class MonotonicCounter {
  private record Bound(long timeNanos, long value, Object evidence) {}

  private final List<Bound> lowerBounds = new ArrayList<>();
  private final List<Bound> upperBounds = new ArrayList<>();

  /** Records that the number was at least {@code value} from {@code timeNanos} on. */
  void addLowerBound(long timeNanos, long value, Object evidence) {
    lowerBounds.add(new Bound(timeNanos, value, evidence));
  }

  /** Records that the number was at most {@code value} until {@code timeNanos}. */
  void addUpperBound(long timeNanos, long value, Object evidence) {
    upperBounds.add(new Bound(timeNanos, value, evidence));
  }

  /** Passes the earlier and the later evidence of each fall to {@code action}. */
  void forEachRegression(BiConsumer<Object, Object> action) {
    lowerBounds.sort(comparingLong(Bound::timeNanos));
    upperBounds.sort(comparingLong(Bound::timeNanos));
    Bound highest = null;
    int lowerIndex = 0;
    for (Bound upper : upperBounds) {
      while (lowerIndex < lowerBounds.size()
          && lowerBounds.get(lowerIndex).timeNanos() < upper.timeNanos()) {
        Bound lower = lowerBounds.get(lowerIndex++);
        if (highest == null || lower.value() > highest.value()) {
          highest = lower;
        }
      }
      if (highest != null && highest.value() > upper.value()) {
        action.accept(highest.evidence(), upper.evidence());
      }
    }
  }
}

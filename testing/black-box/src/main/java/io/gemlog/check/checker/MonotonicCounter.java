package io.gemlog.check.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Bounds on a number that starts at 0 and never falls, from which a violation of order follows.
 * Time is in any unit that never falls either.
 */
final class MonotonicCounter {
  private record Bound(long time, long value, Object evidence) {}

  /** By time. The values rise too, since a bound that an earlier one implies is dropped. */
  private final NavigableMap<Long, Bound> lowerBounds = new TreeMap<>();

  private final List<Bound> upperBounds = new ArrayList<>();

  /** Records that the number was at least {@code value} after {@code time}. */
  void addLowerBound(long time, long value, Object evidence) {
    if (value <= getLowerBoundBefore(time + 1)) {
      return;
    }
    NavigableMap<Long, Bound> later = lowerBounds.tailMap(time, true);
    while (!later.isEmpty() && later.firstEntry().getValue().value() <= value) {
      later.pollFirstEntry();
    }
    lowerBounds.put(time, new Bound(time, value, evidence));
  }

  /** Records that the number was at most {@code value} until {@code time}. */
  void addUpperBound(long time, long value, Object evidence) {
    upperBounds.add(new Bound(time, value, evidence));
  }

  long getLowerBoundBefore(long time) {
    Map.Entry<Long, Bound> lower = lowerBounds.lowerEntry(time);
    return lower == null ? 0 : lower.getValue().value();
  }

  /** Passes the earlier and the later evidence of each fall to {@code action}. */
  void forEachRegression(BiConsumer<Object, Object> action) {
    for (Bound upper : upperBounds) {
      Map.Entry<Long, Bound> lower = lowerBounds.lowerEntry(upper.time());
      if (lower != null && lower.getValue().value() > upper.value()) {
        action.accept(lower.getValue().evidence(), upper.evidence());
      }
    }
  }
}

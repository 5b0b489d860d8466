package io.gemlog.check.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class MonotonicCounterTest {
  private static final int TIME_COUNT = 20;

  @Test
  void findsExactlyTheUpperBoundsBelowAnEarlierLowerBound() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 1000; round++) {
      MonotonicCounter counter = new MonotonicCounter();
      long[] highestValues = new long[TIME_COUNT];
      for (int count = 0; count < TIME_COUNT; count++) {
        int time = random.nextInt(TIME_COUNT);
        long value = time + random.nextLong(5);
        counter.addLowerBound(time, value, "lower");
        highestValues[time] = Math.max(highestValues[time], value);
      }
      List<Object> expectedTimes = new ArrayList<>();
      for (int time = 0; time < TIME_COUNT; time++) {
        long value = time + random.nextLong(5);
        counter.addUpperBound(time, value, time);
        if (Arrays.stream(highestValues, 0, time).anyMatch(lower -> lower > value)) {
          expectedTimes.add(time);
        }
      }
      List<Object> times = new ArrayList<>();
      counter.forEachRegression((_, later) -> times.add(later));
      assertThat(times).isEqualTo(expectedTimes);
    }
  }
}

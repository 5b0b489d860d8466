package io.gemlog.simulation;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A latency drawn uniformly between two bounds, inclusive. */
public record Delay(long minNanos, long maxNanos) {
  public static Delay ofMicros(long minMicros, long maxMicros) {
    return new Delay(minMicros * 1_000, maxMicros * 1_000);
  }

  public static Delay ofMillis(long minMillis, long maxMillis) {
    return ofMicros(minMillis * 1_000, maxMillis * 1_000);
  }

  public long drawNanos(RandomGenerator random) {
    return random.nextLong(minNanos, maxNanos + 1);
  }

  public Duration drawDuration(RandomGenerator random) {
    return Duration.ofNanos(drawNanos(random));
  }
}

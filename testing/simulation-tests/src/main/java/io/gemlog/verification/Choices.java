package io.gemlog.verification;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The random decisions of workloads, faults and topologies. */
public record Choices(RandomGenerator random) {
  public boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Draws uniformly from {@code min} through {@code max}. */
  public int drawInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  /** Draws from the positive {@code min} through {@code max}, every magnitude equally often. */
  public int drawLogUniform(int min, int max) {
    return Math.clamp(
        (long) Math.exp(random.nextDouble(Math.log(min), Math.log(max + 1))), min, max);
  }

  /** Draws a duration like {@link #drawLogUniform}. */
  public Duration drawMillis(int minMillis, int maxMillis) {
    return Duration.ofNanos(1_000L * drawLogUniform(minMillis * 1_000, maxMillis * 1_000));
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Draws an element, the earlier ones far more often. */
  public <T> T drawSkewedElement(List<T> elements) {
    return elements.get(drawLogUniform(1, elements.size()) - 1);
  }
}

package io.gemlog.replication;

import io.gemlog.protocol.LogName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates how a quantity, such as reads or bytes, is divided among logs. It keeps the log of
 * every {@link #stride}th unit, and doubles the stride when its buffer is full. Owned by the loop.
 */
final class LogSampler {
  private static final int MAX_SAMPLES = 2048;

  private record Sample(LogName name, long weight) {}

  private List<Sample> samples = new ArrayList<>();
  private long stride = 1;

  /** The units since the last sample. */
  private long remainder;

  private long total;

  void record(LogName name, long amount) {
    total += amount;
    remainder += amount;
    if (remainder >= stride) {
      addSample(name);
      while (samples.size() >= MAX_SAMPLES) {
        doubleStride();
      }
    }
  }

  private void addSample(LogName name) {
    samples.add(new Sample(name, remainder & -stride));
    remainder &= stride - 1;
  }

  private void doubleStride() {
    List<Sample> previous = samples;
    long unsampled = remainder;
    samples = new ArrayList<>();
    stride *= 2;
    remainder = 0;
    for (Sample sample : previous) {
      remainder += sample.weight();
      if (remainder >= stride) {
        addSample(sample.name());
      }
    }
    remainder += unsampled;
  }

  long getTotal() {
    return total;
  }

  /** Returns the estimated amount of each sampled log. */
  Map<LogName, Long> estimateAmounts() {
    Map<LogName, Long> amounts = new LinkedHashMap<>();
    samples.forEach(sample -> amounts.merge(sample.name(), sample.weight(), Long::sum));
    return amounts;
  }
}

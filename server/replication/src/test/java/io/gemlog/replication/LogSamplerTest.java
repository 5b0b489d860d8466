package io.gemlog.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import io.gemlog.protocol.LogName;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class LogSamplerTest {
  private static final LogName HOT = LogName.of("hot");
  private static final LogName LARGE = LogName.of("large");

  private final LogSampler sampler = new LogSampler();

  @Test
  void fewRecordsAreExact() {
    sampler.record(HOT, 3);
    sampler.record(LARGE, 1 << 20);
    sampler.record(HOT, 4);

    assertThat(sampler.estimateAmounts()).isEqualTo(Map.of(HOT, 7L, LARGE, 1L << 20));
  }

  @Test
  void estimatesFrequentAndLargeRecordsAmongAMillionLogs() {
    Random random = new Random(1);
    sampler.record(LARGE, 10_000_000);
    for (int index = 0; index < 1_000_000; index++) {
      sampler.record(random.nextInt(5) == 0 ? HOT : LogName.of("cold/" + index), 100);
    }

    Map<LogName, Long> amounts = sampler.estimateAmounts();

    assertThat(amounts).hasSizeLessThan(2048);
    assertThat(amounts.get(HOT)).isCloseTo(20_000_000, withPercentage(15));
    assertThat(amounts.get(LARGE)).isCloseTo(10_000_000, withPercentage(1));
    assertThat(sampler.getTotal()).isEqualTo(110_000_000);
  }
}

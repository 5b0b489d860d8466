package io.gemlog.cli.node;

import static io.gemlog.cli.node.IterationPacer.MAX_INTERVAL_NANOS;
import static io.gemlog.cli.node.IterationPacer.SAMPLE_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.node.IterationPacer.Sample;
import org.junit.jupiter.api.Test;

final class IterationPacerTest {
  private Sample sample = new Sample(0, 0, 0);
  private final IterationPacer pacer = new IterationPacer(sample);

  @Test
  void intervalRisesToItsLimitAtSaturationAndEndsWithIt() {
    assertThat(applyLoad(/* processPercent= */ 80, /* loopPercent= */ 25)).isZero();
    assertThat(applyLoad(100, 25)).isEqualTo(MAX_INTERVAL_NANOS);
    assertThat(applyLoad(80, 15)).isEqualTo(MAX_INTERVAL_NANOS);
    assertThat(applyLoad(60, 15)).isZero();
  }

  @Test
  void backgroundWorkAloneDelaysNoIteration() {
    assertThat(applyLoad(/* processPercent= */ 100, /* loopPercent= */ 5)).isZero();
  }

  /** Returns the interval after 10 samples. */
  private long applyLoad(int processPercent, int loopPercent) {
    long intervalNanos = 0;
    for (int count = 0; count < 10; count++) {
      sample =
          new Sample(
              sample.timeNanos() + SAMPLE_INTERVAL_NANOS,
              sample.processNanos() + SAMPLE_INTERVAL_NANOS * processPercent / 100,
              sample.loopNanos() + SAMPLE_INTERVAL_NANOS * loopPercent / 100);
      intervalNanos = pacer.updateInterval(sample);
    }
    return intervalNanos;
  }
}

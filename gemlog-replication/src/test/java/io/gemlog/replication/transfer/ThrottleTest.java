package io.gemlog.replication.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final int USUAL_MILLIS = 2;

  private final Throttle throttle = new Throttle();

  @Test
  void serverWithoutWritesWorksAtTheFullRate() {
    throttle.onTick(120, /* backlogged= */ false);
    assertThat(throttle.takeCopyShare(/* repair= */ false)).isEqualTo(1);
  }

  @Test
  void workStartsSlowlyAndYieldsToSlowCommits() {
    assertThat(runIntervals(1, USUAL_MILLIS)).isEqualTo(Throttle.MIN_SHARE);
    assertThat(runIntervals(12, USUAL_MILLIS)).isEqualTo(1);
    assertThat(runIntervals(1, 10 * USUAL_MILLIS)).isEqualTo(0.5);
    assertThat(runIntervals(20, 50 * USUAL_MILLIS)).isEqualTo(Throttle.MIN_SHARE);
    assertThat(throttle.takeCopyShare(/* repair= */ true)).isEqualTo(Throttle.MIN_SHARE);
  }

  @Test
  void repairToleratesMoreLatencyThanAMove() {
    runIntervals(1, USUAL_MILLIS);
    assertThat(runIntervals(12, 5 * USUAL_MILLIS)).isEqualTo(Throttle.MIN_SHARE);
    assertThat(throttle.takeCopyShare(/* repair= */ true)).isEqualTo(1);
  }

  @Test
  void lastingRiseOfTheLatencyStopsCountingAsCongestion() {
    runIntervals(1, USUAL_MILLIS);
    assertThat(runIntervals(600, 10 * USUAL_MILLIS)).isEqualTo(1);
  }

  @Test
  void plannedStepsContinueAtTheLowestShare() {
    runIntervals(1, USUAL_MILLIS);
    int stepCount = 0;
    for (int interval = 0; interval < 20; interval++) {
      runIntervals(1, 100 * USUAL_MILLIS);
      while (throttle.tryPlannedStep()) {
        stepCount++;
      }
    }
    assertThat(stepCount).isEqualTo(5);
  }

  /** Returns the share of the last interval. */
  private double runIntervals(int count, int latencyMillis) {
    double share = 0;
    for (int interval = 0; interval < count; interval++) {
      throttle.recordCommitLatency(TimeUnit.MILLISECONDS.toNanos(latencyMillis));
      throttle.onTick(120, /* backlogged= */ false);
      share = throttle.takeCopyShare(/* repair= */ false);
    }
    return share;
  }
}

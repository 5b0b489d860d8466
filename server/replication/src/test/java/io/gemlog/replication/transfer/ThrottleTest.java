package io.gemlog.replication.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gemlog.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final int USUAL_MILLIS = 2;

  private static final int PAGE_BYTES = 1_000;
  private static final int FULL_PAGES_PER_INTERVAL = 160;
  private static final int MIN_PAGES_PER_INTERVAL =
      (int) (Throttle.MIN_SHARE * FULL_PAGES_PER_INTERVAL);
  private static final Duration INTERVAL = Duration.ofMillis(100);

  private final Simulation simulation = new Simulation(1);
  private final Throttle throttle =
      new Throttle(
          simulation.addMachine("server").startProcess(),
          10L * FULL_PAGES_PER_INTERVAL * PAGE_BYTES,
          PAGE_BYTES);
  private int pageCount;

  @Test
  void serverWithoutWritesWorksAtTheFullRate() {
    keepCopying(PAGE_BYTES);
    simulation.runFor(INTERVAL);

    assertThat(pageCount).isCloseTo(FULL_PAGES_PER_INTERVAL, within(1));
  }

  @Test
  void smallStepsOverlapOnceTheyAreUsual() {
    for (int index = 0; index < 10_000; index++) {
      throttle.submitStep(
          Throttle.Priority.CONTINUATION,
          onFinished -> {
            pageCount++;
            simulation.schedule(Duration.ofMillis(5), () -> onFinished.accept(10));
          });
    }
    simulation.runFor(INTERVAL);

    assertThat(pageCount).isGreaterThan(15 * FULL_PAGES_PER_INTERVAL);
  }

  @Test
  void shortPageCostsOnlyItsSize() {
    keepCopying(PAGE_BYTES / 2);
    simulation.runFor(INTERVAL);

    assertThat(pageCount).isCloseTo(2 * FULL_PAGES_PER_INTERVAL, within(1));
  }

  @Test
  void workStartsSlowlyAndYieldsToSlowCommits() {
    keepCopying(PAGE_BYTES);

    assertThat(runIntervals(1, USUAL_MILLIS)).isCloseTo(MIN_PAGES_PER_INTERVAL, within(1));
    assertThat(runIntervals(20, USUAL_MILLIS)).isCloseTo(FULL_PAGES_PER_INTERVAL, within(1));
    assertThat(runIntervals(2, 10 * USUAL_MILLIS)).isLessThanOrEqualTo(FULL_PAGES_PER_INTERVAL / 2);
    assertThat(runIntervals(20, 50 * USUAL_MILLIS)).isCloseTo(MIN_PAGES_PER_INTERVAL, within(1));
  }

  @Test
  void lastingRiseOfTheLatencyStopsCountingAsCongestion() {
    keepCopying(PAGE_BYTES);
    runIntervals(1, USUAL_MILLIS);

    assertThat(runIntervals(600, 10 * USUAL_MILLIS)).isCloseTo(FULL_PAGES_PER_INTERVAL, within(1));
  }

  @Test
  void unfinishedStepsDelayNewCopiesButNoContinuation() {
    List<LongConsumer> unfinished = new ArrayList<>();
    for (int count = 0; count <= Throttle.MAX_ACTIVE_STEPS; count++) {
      throttle.submitStep(Throttle.Priority.START, unfinished::add);
    }
    simulation.runFor(INTERVAL);
    throttle.submitStep(
        Throttle.Priority.CONTINUATION,
        onFinished -> {
          pageCount++;
          onFinished.accept(0);
        });
    simulation.runFor(INTERVAL);
    assertThat(unfinished).hasSize(Throttle.MAX_ACTIVE_STEPS);
    assertThat(pageCount).isEqualTo(1);

    unfinished.getFirst().accept(PAGE_BYTES);
    simulation.runFor(INTERVAL);
    assertThat(unfinished).hasSize(Throttle.MAX_ACTIVE_STEPS + 1);
  }

  @Test
  void plannedStepsContinueAtTheLowestShare() {
    runIntervals(1, USUAL_MILLIS);
    int stepCount = 0;
    for (int interval = 0; interval < 40; interval++) {
      runIntervals(1, 100 * USUAL_MILLIS);
      while (throttle.tryPlannedStep()) {
        stepCount++;
      }
    }
    assertThat(stepCount).isEqualTo(5);
  }

  private void keepCopying(int sizeBytes) {
    throttle.submitStep(
        Throttle.Priority.CONTINUATION,
        onFinished -> {
          pageCount++;
          onFinished.accept(sizeBytes);
          keepCopying(sizeBytes);
        });
  }

  /** Returns the number of pages in the last interval. */
  private int runIntervals(int count, int latencyMillis) {
    for (int interval = 0; interval < count; interval++) {
      throttle.recordCommitLatency(TimeUnit.MILLISECONDS.toNanos(latencyMillis));
      throttle.onTick(120, /* backlogged= */ false);
      pageCount = 0;
      simulation.runFor(INTERVAL);
    }
    return pageCount;
  }
}

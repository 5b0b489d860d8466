package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.RuntimeFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class EventLoopTest {
  @AutoClose private final RuntimeFixture fixture = new RuntimeFixture(Transport.findBest());
  private final NettyRuntime runtime = fixture.runtime;
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @Test
  void runsTasksInSubmissionOrderBeforeItCloses() {
    List<Integer> expected = IntStream.range(0, 100_000).boxed().toList();
    List<Integer> actual = new ArrayList<>();
    expected.forEach(index -> runtime.execute(() -> actual.add(index)));
    runtime.close();
    runtime.execute(() -> actual.add(-1));
    assertThat(actual).isEqualTo(expected);
  }

  @Test
  void runsTimersWhileATaskKeepsSubmittingItself() throws Exception {
    runtime.execute(this::submitRepeatedly);
    fixture.runOnLoop(() -> runtime.schedule(1_000_000, () -> events.add("timer")));
    assertThat(takeNext(events)).isEqualTo("timer");
  }

  @Test
  void keepsTheIntervalBetweenIterations() throws Exception {
    long intervalNanos = 20_000_000;
    fixture.runOnLoop(() -> runtime.setIterationInterval(intervalNanos));
    long startNanos = System.nanoTime();
    for (int count = 0; count < 20; count++) {
      fixture.runOnLoop(() -> runtime.schedule(100_000, () -> events.add("timer")));
      takeNext(events);
    }
    assertThat(System.nanoTime() - startNanos).isGreaterThan(5 * intervalNanos);
  }

  private void submitRepeatedly() {
    runtime.execute(this::submitRepeatedly);
  }

  @Test
  void runsNothingAfterATimerThrows() throws Exception {
    Error failure = new AssertionError("invariant violated");
    fixture.runOnLoop(
        () -> {
          runtime.schedule(
              0,
              () -> {
                runtime.execute(() -> events.add("task"));
                throw failure;
              });
          runtime.schedule(0, () -> events.add("timer"));
        });
    assertThat(takeNext(fixture.failures)).isSameAs(failure);
    assertThat(events).isEmpty();
  }

  @Test
  void anotherThreadCanFailAnIdleLoop() throws Exception {
    Exception failure = new IllegalStateException("worker failed");
    runtime.fail(failure);
    assertThat(takeNext(fixture.failures)).isSameAs(failure);
  }

  @Test
  void rejectsATimerFromAnotherThread() {
    assertThatThrownBy(() -> runtime.schedule(0, () -> {}))
        .hasMessageContaining("instead of the event loop thread");
  }
}

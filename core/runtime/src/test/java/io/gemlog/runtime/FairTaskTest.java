package io.gemlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class FairTaskTest {
  private static final int STEPS_PER_QUANTUM = 4;
  private static final long QUANTUM_NANOS = 400;

  private final ManualLoop loop = new ManualLoop();
  private final CountingTask task = new CountingTask();

  @Test
  void submitsItselfOnceForManyRequests() {
    task.addSteps(1);
    task.addSteps(1);
    assertThat(task.executedCount).isZero();

    loop.runQuantum();

    assertThat(task.executedCount).isEqualTo(2);
    assertThat(loop.tasks).isEmpty();
  }

  @Test
  void yieldsAtTheEndOfAQuantumAndResumesInTheNext() {
    task.addSteps(STEPS_PER_QUANTUM + 1);
    loop.runQuantum();
    assertThat(task.executedCount).isEqualTo(STEPS_PER_QUANTUM);

    task.addSteps(1);
    loop.runQuantum();

    assertThat(task.executedCount).isEqualTo(STEPS_PER_QUANTUM + 2);
    assertThat(loop.tasks).isEmpty();
  }

  @Test
  void runsOneStepInAQuantumThatHasAlreadyExpired() {
    task.addSteps(2);

    loop.tasks.remove().run();

    assertThat(task.executedCount).isEqualTo(1);
    assertThat(loop.tasks).hasSize(1);
  }

  @Test
  void runsAgainAfterItsLastStep() {
    task.addSteps(1);
    loop.runQuantum();
    task.addSteps(1);
    loop.runQuantum();

    assertThat(task.executedCount).isEqualTo(2);
  }

  @Test
  void ignoresARequestFromWithinAStep() {
    task.stepAction = task::requestSteps;
    task.addSteps(1);

    loop.runQuantum();

    assertThat(loop.tasks).isEmpty();
  }

  private final class CountingTask extends FairTask {
    Runnable stepAction = () -> {};
    int executedCount;
    private int requestedCount;

    CountingTask() {
      super(loop);
    }

    void addSteps(int count) {
      requestedCount += count;
      requestSteps();
    }

    @Override
    protected boolean runStep() {
      stepAction.run();
      loop.nowNanos += QUANTUM_NANOS / STEPS_PER_QUANTUM;
      return ++executedCount < requestedCount;
    }
  }

  private static final class ManualLoop implements EventLoop {
    final Queue<Runnable> tasks = new ArrayDeque<>();
    long nowNanos;
    private long quantumEndNanos;

    void runQuantum() {
      quantumEndNanos = nowNanos + QUANTUM_NANOS;
      tasks.remove().run();
    }

    @Override
    public void executeFairly(Priority priority, Runnable task) {
      tasks.add(task);
    }

    @Override
    public boolean shouldYield() {
      return nowNanos >= quantumEndNanos;
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getClockMillis() {
      throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator getRandom() {
      throw new UnsupportedOperationException();
    }
  }
}

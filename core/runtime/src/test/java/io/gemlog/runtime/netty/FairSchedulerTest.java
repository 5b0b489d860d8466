package io.gemlog.runtime.netty;

import static io.gemlog.runtime.FairExecutor.Priority.DELIVERY;
import static io.gemlog.runtime.FairExecutor.Priority.READ;
import static io.gemlog.runtime.FairExecutor.Priority.WRITE;
import static io.gemlog.runtime.netty.FairScheduler.INPUT_NANOS;
import static io.gemlog.runtime.netty.FairScheduler.MAX_LIMIT_NANOS;
import static io.gemlog.runtime.netty.FairScheduler.MAX_WRITE_NANOS;
import static io.gemlog.runtime.netty.FairScheduler.MIN_BUDGET_NANOS;
import static io.gemlog.runtime.netty.FairScheduler.MIN_LIMIT_NANOS;
import static io.gemlog.runtime.netty.FairScheduler.QUANTUM_NANOS;
import static java.util.Collections.frequency;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.runtime.FairExecutor.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
  private static final int QUANTA_PER_SLICE = (int) (MIN_LIMIT_NANOS / QUANTUM_NANOS);

  /** Overflows in the first quantum, as {@link System#nanoTime} may. */
  private long nowNanos = Long.MAX_VALUE - QUANTUM_NANOS / 2;

  private long flushNanos = MAX_WRITE_NANOS / 2;
  private final List<Long> listenerTimes = new ArrayList<>();
  private final FairScheduler scheduler =
      new FairScheduler(() -> nowNanos, () -> listenerTimes.add(nowNanos));
  private final List<Object> executedTaskIds = new ArrayList<>();

  @Test
  void runsAllShortTasksInOneSliceInSubmissionOrder() {
    List<Integer> taskIds = IntStream.range(0, 1000).boxed().toList();
    taskIds.forEach(taskId -> scheduler.addTask(DELIVERY, () -> executedTaskIds.add(taskId)));

    assertThat(runSliceAfter(0)).isEqualTo(taskIds);
    assertThat(scheduler.hasTasks()).isFalse();
  }

  @Test
  void runsWritesThenDeliveriesThenReads() {
    List.of(READ, DELIVERY, WRITE).forEach(priority -> addTasks(priority, 1));

    assertThat(runSliceAfter(0)).containsExactly(WRITE, DELIVERY, READ);
  }

  @Test
  void deliveriesAndReadsGetOnlyWhatTheIterationHasLeft() {
    addTasks(DELIVERY, 1000);
    addTasks(READ, 1000);

    List<Object> slice = runSliceAfter(MIN_LIMIT_NANOS - 8 * QUANTUM_NANOS);

    assertThat(frequency(slice, DELIVERY)).isEqualTo(6);
    assertThat(frequency(slice, READ)).isEqualTo(2);
  }

  @Test
  void writesStarveNoOtherQueue() {
    addInfiniteTask(0);
    runSliceAfter(0);
    List.of(WRITE, DELIVERY, READ).forEach(priority -> addTasks(priority, 1000));

    List<Object> slice = runSliceAfter(MAX_LIMIT_NANOS);

    assertThat(slice).contains(DELIVERY, READ, 0);
    assertThat(frequency(slice, WRITE) * QUANTUM_NANOS).isEqualTo(MAX_WRITE_NANOS);
    assertThat(slice.size() * QUANTUM_NANOS)
        .isEqualTo(MAX_WRITE_NANOS + MIN_BUDGET_NANOS + QUANTUM_NANOS);
  }

  @Test
  void deliveriesGetAShareOfIterationsThatInputMakesLong() {
    addTasks(DELIVERY, 100_000);
    IntStream.range(0, 100).forEach(index -> runSliceAfter(0));

    assertThat(runSliceAfter(5 * MAX_LIMIT_NANOS).size() * QUANTUM_NANOS)
        .isEqualTo(2 * MAX_LIMIT_NANOS);
    assertThat(runSliceAfter(100 * MAX_LIMIT_NANOS).size() * QUANTUM_NANOS)
        .isEqualTo(FairScheduler.MAX_BUDGET_NANOS);
  }

  @Test
  void iterationsLengthenUpToTheLimitWhileTasksAreLeftOver() {
    addTasks(READ, 10_000);
    assertThat(runSliceAfter(0)).hasSize(QUANTA_PER_SLICE);
    IntStream.range(0, 100).forEach(index -> runSliceAfter(0));
    assertThat(runSliceAfter(0)).hasSize((int) (MAX_LIMIT_NANOS / QUANTUM_NANOS));

    while (scheduler.hasTasks()) {
      runSliceAfter(0);
    }
    for (int index = 0; index < 100; index++) {
      addTasks(READ, 1);
      runSliceAfter(0);
    }
    addTasks(READ, 1000);
    assertThat(runSliceAfter(0)).hasSize(QUANTA_PER_SLICE);
  }

  @Test
  void lastingBacklogGetsMoreOfIterationsThatAreLongAnyway() {
    addTasks(READ, 10_000);
    IntStream.range(0, 100).forEach(index -> runSliceAfter(MAX_LIMIT_NANOS));

    assertThat(runSliceAfter(MAX_LIMIT_NANOS).size() * QUANTUM_NANOS)
        .isEqualTo(MIN_BUDGET_NANOS + (MAX_LIMIT_NANOS - MIN_LIMIT_NANOS) / 2);
    assertThat(scheduler.getBacklogNanos()).isEqualTo(MAX_LIMIT_NANOS - MIN_LIMIT_NANOS);
  }

  @Test
  void iterationsStayShortWithoutFlushesToAmortize() {
    flushNanos = 0;
    addTasks(DELIVERY, 1000);

    assertThat(runSliceAfter(0)).hasSize((int) (MIN_BUDGET_NANOS / QUANTUM_NANOS));
  }

  @Test
  void longDeliveryDoesNotShareTheTimeOfLongReads() {
    IntStream.range(1, 64).forEach(taskId -> addInfiniteTask(READ, taskId));
    addInfiniteTask(0);
    IntStream.range(0, 20).forEach(index -> runSliceAfter(0));

    List<Object> slice = runSliceAfter(MIN_LIMIT_NANOS / 2);

    assertThat(frequency(slice, 0)).isGreaterThan(slice.size() / 2);
    assertThat(slice.getLast()).isNotEqualTo(0);
  }

  @Test
  void heldInputGetsMoreTimeBehindTheSocketsOfManyClients() {
    addTasks(WRITE, 1000);
    flushNanos = 50 * QUANTUM_NANOS;

    assertThat(runSliceAfter(0)).hasSize(100);
  }

  @Test
  void callsTheListenerOnceForEachQuantumOfShortTasks() {
    IntStream.range(0, 40)
        .forEach(index -> scheduler.addTask(DELIVERY, () -> nowNanos += QUANTUM_NANOS / 10));
    long startNanos = nowNanos;

    runSliceAfter(0);

    assertThat(listenerTimes)
        .map(nanos -> nanos - startNanos)
        .containsExactly(QUANTUM_NANOS, 2 * QUANTUM_NANOS, 3 * QUANTUM_NANOS);
  }

  @Test
  void givesTheBacklogOneQuantumPerSliceOnAnIdleLoop() {
    IntStream.range(0, 3).forEach(this::addInfiniteTask);

    assertThat(runSliceAfter(0)).containsExactly(0, 1, 2);
    assertThat(runSliceAfter(0)).containsExactly(0);
    assertThat(runSliceAfter(0)).containsExactly(1);
  }

  @Test
  void resumesARoundThatExceedsTheSlice() {
    IntStream.range(0, QUANTA_PER_SLICE + 1).forEach(this::addInfiniteTask);
    long startNanos = nowNanos;

    assertThat(runSliceAfter(0)).hasSize(QUANTA_PER_SLICE);
    assertThat(nowNanos - startNanos).isEqualTo(MIN_LIMIT_NANOS);
    assertThat(runSliceAfter(0)).containsExactly(QUANTA_PER_SLICE, 0);
  }

  @Test
  void givesABacklogAsMuchTimeAsTheRestOfTheIterationUpToTheLimit() {
    addInfiniteTask(0);
    runSliceAfter(0);

    assertThat(runSliceAfter(3 * QUANTUM_NANOS)).hasSize(3);
    assertThat(runSliceAfter(MAX_LIMIT_NANOS)).hasSize((int) (MIN_BUDGET_NANOS / QUANTUM_NANOS));
  }

  @Test
  void backlogKeepsItsShareBehindMoreShortTasksThanASliceRuns() {
    addInfiniteTask(0);
    runSliceAfter(0);
    addTasks(DELIVERY, 1000);

    assertThat(frequency(runSliceAfter(0), 0)).isEqualTo(QUANTA_PER_SLICE / 4);
  }

  @Test
  void doesNotCountTheTimeWithoutABacklog() {
    scheduler.addTask(DELIVERY, () -> {});
    runSliceAfter(0);
    addInfiniteTask(0);

    assertThat(runSliceAfter(10 * MAX_LIMIT_NANOS)).hasSize(1);
  }

  @Test
  void endsTheSliceAfterATaskThatDoesNotYield() {
    scheduler.addTask(DELIVERY, () -> nowNanos += MAX_LIMIT_NANOS);
    addInfiniteTask(0);

    assertThat(runSliceAfter(0)).isEmpty();
    assertThat(runSliceAfter(0)).containsExactly(0);
  }

  @Test
  void socketsOfOneIterationShareOneInputQuantum() {
    scheduler.startInput();
    nowNanos += INPUT_NANOS - 1;
    scheduler.startInput();
    assertThat(scheduler.shouldYield()).isFalse();
    nowNanos++;
    assertThat(scheduler.shouldYield()).isTrue();

    scheduler.runSlice(flushNanos);
    scheduler.startInput();
    assertThat(scheduler.shouldYield()).isFalse();
  }

  /** Adds tasks that each take one quantum, and have their priority as their id. */
  private void addTasks(Priority priority, int count) {
    for (int index = 0; index < count; index++) {
      scheduler.addTask(
          priority,
          () -> {
            executedTaskIds.add(priority);
            nowNanos += QUANTUM_NANOS;
          });
    }
  }

  /** Adds a task that uses each quantum fully, and then submits itself again. */
  private void addInfiniteTask(int taskId) {
    addInfiniteTask(DELIVERY, taskId);
  }

  private void addInfiniteTask(Priority priority, int taskId) {
    scheduler.addTask(
        priority,
        new Runnable() {
          @Override
          public void run() {
            executedTaskIds.add(taskId);
            while (!scheduler.shouldYield()) {
              nowNanos += QUANTUM_NANOS / 10;
            }
            scheduler.addTask(priority, this);
          }
        });
  }

  /** Advances the clock by {@code delayNanos}, and returns the task of each quantum of a slice. */
  private List<Object> runSliceAfter(long delayNanos) {
    nowNanos += delayNanos;
    executedTaskIds.clear();
    scheduler.runSlice(flushNanos);
    return List.copyOf(executedTaskIds);
  }
}

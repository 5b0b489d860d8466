package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.FairScheduler.INPUT_NANOS;
import static io.gemlog.runtime.netty.FairScheduler.MAX_SLICE_NANOS;
import static io.gemlog.runtime.netty.FairScheduler.QUANTUM_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
  private static final int QUANTA_PER_SLICE = (int) (MAX_SLICE_NANOS / QUANTUM_NANOS);

  private static final int BACKLOG_QUANTA = (int) (FairScheduler.MAX_BACKLOG_NANOS / QUANTUM_NANOS);

  /** Overflows in the first quantum, as {@link System#nanoTime} may. */
  private long nowNanos = Long.MAX_VALUE - QUANTUM_NANOS / 2;

  private final FairScheduler scheduler = new FairScheduler(() -> nowNanos);
  private final List<Integer> executedTaskIds = new ArrayList<>();

  @Test
  void runsAllShortTasksInOneSliceInSubmissionOrder() {
    List<Integer> taskIds = IntStream.range(0, 1000).boxed().toList();
    taskIds.forEach(taskId -> scheduler.addTask(() -> executedTaskIds.add(taskId)));

    assertThat(runSliceAfter(0)).isEqualTo(taskIds);
    assertThat(scheduler.hasTasks()).isFalse();
  }

  @Test
  void runsAPriorityTaskAheadOfALongRound() {
    IntStream.range(0, 10 * QUANTA_PER_SLICE).forEach(this::addInfiniteTask);
    scheduler.addPriorityTask(() -> executedTaskIds.add(-1));

    assertThat(runSliceAfter(0)).startsWith(-1).hasSize(1 + QUANTA_PER_SLICE);
  }

  @Test
  void priorityTasksDoNotStarveTheOthers() {
    IntStream.range(0, 10 * QUANTA_PER_SLICE)
        .forEach(index -> scheduler.addPriorityTask(() -> nowNanos += QUANTUM_NANOS));
    addInfiniteTask(0);
    long startNanos = nowNanos;

    assertThat(runSliceAfter(0)).containsExactly(0);
    assertThat(nowNanos - startNanos).isEqualTo(MAX_SLICE_NANOS + QUANTUM_NANOS);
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
    assertThat(nowNanos - startNanos).isEqualTo(MAX_SLICE_NANOS);
    assertThat(runSliceAfter(0)).containsExactly(QUANTA_PER_SLICE, 0);
  }

  @Test
  void givesABacklogAsMuchTimeAsTheRestOfTheIterationUpToTheLimit() {
    addInfiniteTask(0);
    runSliceAfter(0);

    assertThat(runSliceAfter(3 * QUANTUM_NANOS)).hasSize(3);
    assertThat(runSliceAfter(10 * MAX_SLICE_NANOS)).hasSize(BACKLOG_QUANTA);
  }

  @Test
  void backlogKeepsItsShareBehindMoreShortTasksThanASliceRuns() {
    addInfiniteTask(0);
    runSliceAfter(0);
    IntStream.range(0, 1000)
        .forEach(index -> scheduler.addTask(() -> nowNanos += QUANTUM_NANOS / 10));

    assertThat(runSliceAfter(0)).hasSize(BACKLOG_QUANTA);
  }

  @Test
  void doesNotCountTheTimeWithoutABacklog() {
    scheduler.addTask(() -> {});
    runSliceAfter(0);
    addInfiniteTask(0);

    assertThat(runSliceAfter(10 * MAX_SLICE_NANOS)).hasSize(1);
  }

  @Test
  void endsTheSliceAfterATaskThatDoesNotYield() {
    scheduler.addTask(() -> nowNanos += MAX_SLICE_NANOS);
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

    scheduler.runSlice();
    scheduler.startInput();
    assertThat(scheduler.shouldYield()).isFalse();
  }

  /** Adds a task that uses each quantum fully, and then submits itself again. */
  private void addInfiniteTask(int taskId) {
    scheduler.addTask(
        new Runnable() {
          @Override
          public void run() {
            executedTaskIds.add(taskId);
            while (!scheduler.shouldYield()) {
              nowNanos += QUANTUM_NANOS / 10;
            }
            scheduler.addTask(this);
          }
        });
  }

  /** Advances the clock by {@code delayNanos}, and returns the task of each quantum of a slice. */
  private List<Integer> runSliceAfter(long delayNanos) {
    nowNanos += delayNanos;
    executedTaskIds.clear();
    scheduler.runSlice();
    return List.copyOf(executedTaskIds);
  }
}

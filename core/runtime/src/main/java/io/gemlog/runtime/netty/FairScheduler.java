package io.gemlog.runtime.netty;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time that one loop spends on clients among their tasks, round robin, and bounds it in
 * each iteration. Owned by the loop. See journal/flow-control.md.
 */
final class FairScheduler {
  /**
   * How long the messages of all clients may be handled straight from their sockets, in one
   * iteration.
   */
  static final long INPUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  static final long QUANTUM_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
  static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final LongSupplier clock;

  /** Input and waiting writes. Behind the other tasks, they would wait for a whole round. */
  private final Queue<Runnable> priorityTasks = new ArrayDeque<>();

  private final Queue<Runnable> newTasks = new ArrayDeque<>();

  /**
   * The tasks that have used a whole quantum. Behind thousands of short ones, they would starve.
   */
  private final Queue<Runnable> backlog = new ArrayDeque<>();

  private @Nullable Runnable runningTask;
  private boolean inputStarted;

  private long quantumEndNanos;
  private long sliceEndNanos;

  /** {@code clock} is ahead by the expected time of the flushes that have been requested. */
  FairScheduler(LongSupplier clock) {
    this.clock = clock;
  }

  void addTask(Runnable task) {
    (task.equals(runningTask) ? backlog : newTasks).add(task);
  }

  void addPriorityTask(Runnable task) {
    priorityTasks.add(task);
  }

  boolean hasTasks() {
    return !priorityTasks.isEmpty() || !newTasks.isEmpty() || !backlog.isEmpty();
  }

  /**
   * Starts the one quantum that the client sockets of this iteration share, unless it has started.
   */
  void startInput() {
    if (!inputStarted) {
      inputStarted = true;
      quantumEndNanos = clock.getAsLong() + INPUT_NANOS;
    }
  }

  boolean shouldYield() {
    return clock.getAsLong() - quantumEndNanos >= 0;
  }

  /**
   * Gives each task with priority, and then each new task, a quantum. The backlog then runs for as
   * long as the rest of the iteration took, so a long task delays a quiet loop little, and gets its
   * share of a busy one.
   */
  void runSlice() {
    inputStarted = false;
    if (hasTasks()) {
      boolean hadBacklog = !backlog.isEmpty();
      long nowNanos = runTasks(priorityTasks, clock.getAsLong(), MAX_SLICE_NANOS);
      nowNanos = runTasks(newTasks, nowNanos, MAX_SLICE_NANOS);
      long shareNanos =
          Math.min(Math.max(QUANTUM_NANOS, nowNanos - sliceEndNanos), MAX_BACKLOG_NANOS);
      sliceEndNanos = runTasks(backlog, nowNanos, hadBacklog ? shareNanos : 0);
    }
  }

  /** Returns the time after the last task. */
  private long runTasks(Queue<Runnable> tasks, long startNanos, long maxNanos) {
    long nowNanos = startNanos;
    while (!tasks.isEmpty() && nowNanos - startNanos < maxNanos) {
      quantumEndNanos = nowNanos + QUANTUM_NANOS;
      runningTask = tasks.remove();
      runningTask.run();
      nowNanos = clock.getAsLong();
    }
    runningTask = null;
    return nowNanos;
  }
}

package io.gemlog.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The one thread that owns a node's or a client's state, with its clocks and randomness. Code that
 * takes time, threads and random numbers from here alone runs deterministically in a simulation.
 *
 * <p>An exception that escapes a task or a handler is an invariant violation, and stops the node.
 */
public interface EventLoop extends Executor, FairExecutor {
  /**
   * Runs {@code task} on the loop. Any thread may call this. From the loop itself, the task runs
   * after the input that is ready now and before sockets are flushed, which makes it the way to
   * batch.
   */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} on the loop after {@code delayNanos}. Only the loop may call this. */
  void schedule(long delayNanos, Runnable task);

  /**
   * Hints that the loop should take no further input until {@code nanos} after the end of the last
   * extended iteration, so that the next batch is larger. Only the loop may call this.
   */
  default void extendIteration(long nanos) {}

  /**
   * Returns for how long garbage collection may stop the process within about 100 ms, or 0. Only
   * the loop may call this, and must do so several times in that period.
   */
  default long getExpectedPauseNanos() {
    return 0;
  }

  /**
   * Hints that the caller has created an object that will survive the next collections, which many
   * such objects lengthen. Only the loop may call this.
   */
  default void recordLongLivedObject() {}

  /** Returns a monotonic time that is never negative. Any thread may call this. */
  long getNanoTime();

  /** Returns the wall clock in Unix milliseconds, which may jump. Any thread may call this. */
  long getClockMillis();

  RandomGenerator getRandom();

  /** Runs {@code task} repeatedly, with {@code delayNanos} before each run. */
  default void scheduleRepeatedly(long delayNanos, Runnable task) {
    schedule(
        delayNanos,
        () -> {
          task.run();
          scheduleRepeatedly(delayNanos, task);
        });
  }
}

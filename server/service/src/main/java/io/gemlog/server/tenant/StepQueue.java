package io.gemlog.server.tenant;

import io.gemlog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Runs the background steps of all of a server's shards round robin, one at a time and with pauses,
 * so that they delay no save. Owned by the loop.
 */
public final class StepQueue {
  /** What follows a step. */
  public enum Outcome {
    /** The task has more work, for which a client may be waiting. */
    CONTINUE,
    /** The step only refined an estimate, so a longer pause follows. */
    CONTINUE_SLOWLY,
    /** The task waits for a commit. */
    RETRY_SOON,
    /** The task waits for a repair, for an operator or for memory. */
    RETRY_LATER,
    IDLE
  }

  /** Receives the outcome of a step, exactly once. */
  public interface Completion {
    void finishStep(Outcome outcome);
  }

  public interface Task {
    void runStep(Completion completion);
  }

  private static final long SHORT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long LONG_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int SLOW_PAUSE_FACTOR = 9;

  private final EventLoop loop;
  private final long minPauseNanos;
  private final SequencedSet<Task> dueTasks = new LinkedHashSet<>();

  /** The tasks that a timer will make due. */
  private final SequencedSet<Task> delayedTasks = new LinkedHashSet<>();

  private boolean running;

  /** A step that has done work is followed by a pause of its duration, or {@code minPauseNanos}. */
  public StepQueue(EventLoop loop, long minPauseNanos) {
    this.loop = loop;
    this.minPauseNanos = minPauseNanos;
  }

  public void requestStep(Task task) {
    dueTasks.add(task);
    if (!running) {
      running = true;
      loop.schedule(0, this::runNextStep);
    }
  }

  void requestStepAfter(Task task, long delayNanos) {
    if (delayedTasks.add(task)) {
      loop.schedule(
          delayNanos,
          () -> {
            delayedTasks.remove(task);
            requestStep(task);
          });
    }
  }

  private void runNextStep() {
    running = !dueTasks.isEmpty();
    if (running) {
      Task task = dueTasks.removeFirst();
      long startNanos = loop.getNanoTime();
      task.runStep(outcome -> finishStep(task, outcome, loop.getNanoTime() - startNanos));
    }
  }

  private void finishStep(Task task, Outcome outcome, long stepNanos) {
    long pauseNanos = 0;
    switch (outcome) {
      case CONTINUE, CONTINUE_SLOWLY -> {
        dueTasks.add(task);
        int factor = outcome == Outcome.CONTINUE ? 1 : SLOW_PAUSE_FACTOR;
        pauseNanos = Math.clamp(factor * stepNanos, minPauseNanos, MAX_PAUSE_NANOS);
      }
      case RETRY_SOON -> requestStepAfter(task, SHORT_RETRY_NANOS);
      case RETRY_LATER -> requestStepAfter(task, LONG_RETRY_NANOS);
      case IDLE -> {}
    }
    loop.schedule(pauseNanos, this::runNextStep);
  }
}

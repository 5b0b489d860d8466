package io.gemlog.runtime;

import io.gemlog.runtime.FairExecutor.Priority;

/**
 * Work of any length, in short steps, that shares its loop as {@link FairExecutor#executeFairly}
 * describes.
 */
public abstract class FairTask implements Runnable {
  private final FairExecutor loop;
  private boolean requested;

  protected FairTask(FairExecutor loop) {
    this.loop = loop;
  }

  protected Priority getPriority() {
    return Priority.DELIVERY;
  }

  /**
   * Does at most about 100 microseconds of work, and returns whether another step may be due.
   * Within a step, {@link #requestSteps} has no effect.
   */
  protected abstract boolean runStep();

  /** Makes the loop run steps until one returns false. Only the loop may call this. */
  public final void requestSteps() {
    if (!requested) {
      requested = true;
      loop.executeFairly(getPriority(), this);
    }
  }

  @Override
  public final void run() {
    boolean stepDue;
    do {
      stepDue = runStep();
    } while (stepDue && !loop.shouldYield());
    requested = false;
    if (stepDue) {
      requestSteps();
    }
  }
}

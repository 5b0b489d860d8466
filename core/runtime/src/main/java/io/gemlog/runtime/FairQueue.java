package io.gemlog.runtime;

import java.util.ArrayDeque;
import java.util.Queue;

/** Runs short steps in their order of submission, as one {@link FairTask}. Owned by the loop. */
public final class FairQueue extends FairTask {
  private final Queue<Runnable> steps = new ArrayDeque<>(0);

  public FairQueue(FairExecutor loop) {
    super(loop);
  }

  public void addStep(Runnable step) {
    steps.add(step);
    requestSteps();
  }

  public int getStepCount() {
    return steps.size();
  }

  public void discardSteps() {
    steps.clear();
  }

  @Override
  protected boolean runStep() {
    if (!steps.isEmpty()) {
      steps.remove().run();
    }
    return !steps.isEmpty();
  }
}

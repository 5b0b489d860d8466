package io.gemlog.runtime;

/** Runs a task once after the current batch of input, however often it is requested. */
public final class DeferredTask {
  private final EventLoop loop;
  private final Runnable runner;
  private boolean requested;

  public DeferredTask(EventLoop loop, Runnable task) {
    this.loop = loop;
    this.runner =
        () -> {
          requested = false;
          task.run();
        };
  }

  /** Only the loop may call this. */
  public void request() {
    if (!requested) {
      requested = true;
      loop.execute(runner);
    }
  }
}

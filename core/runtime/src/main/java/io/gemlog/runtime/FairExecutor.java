package io.gemlog.runtime;

/** The part of an {@link EventLoop} that divides its time among the work for clients. */
public interface FairExecutor {
  /**
   * Runs {@code task}, which works for clients, after this iteration's replication and control
   * work, or in a later iteration if earlier such tasks have used its time. Only the loop may call
   * this.
   */
  void executeFairly(Runnable task);

  /**
   * Like {@link #executeFairly}, for a task that writes may wait for. Such tasks share a time of
   * their own, so a backlog of reads and deliveries does not delay them.
   */
  default void executeWithPriority(Runnable task) {
    executeFairly(task);
  }

  /**
   * Returns whether the running task of {@link #executeFairly} must return, and submit its rest.
   */
  boolean shouldYield();
}

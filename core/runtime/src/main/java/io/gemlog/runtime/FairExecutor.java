package io.gemlog.runtime;

/** The part of an {@link EventLoop} that divides its time among the work for clients. */
public interface FairExecutor {
  /** The order in which a busy loop serves its tasks. Each priority keeps a share of the time. */
  enum Priority {
    /** Writes, and whatever they may wait for. */
    WRITE,
    /** What subscribers wait for, and any work that has no other priority. */
    DELIVERY,
    READ
  }

  /**
   * Runs {@code task}, which works for clients, after this iteration's replication and control
   * work, or in a later iteration if earlier such tasks have used its time. Only the loop may call
   * this.
   */
  void executeFairly(Priority priority, Runnable task);

  /**
   * Returns whether the running task of {@link #executeFairly} must return, and submit its rest.
   */
  boolean shouldYield();
}

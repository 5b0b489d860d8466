package io.gemlog.controller.raft;

/**
 * The deterministic state machine that a Raft group replicates. Only the event loop calls it.
 *
 * @param <R> the result of one entry
 */
public interface ReplicatedState<R> {
  R applyEntry(byte[] entry);

  byte[] encodeSnapshot();

  /** Replaces the whole state. */
  void restoreSnapshot(byte[] snapshot);
}

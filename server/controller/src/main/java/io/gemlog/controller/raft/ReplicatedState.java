package io.gemlog.controller.raft;

/** The deterministic state machine that a Raft group replicates. Only the event loop calls it. */
public interface ReplicatedState {
  void applyEntry(byte[] entry);

  byte[] encodeSnapshot();

  /** Replaces the whole state. */
  void restoreSnapshot(byte[] snapshot);

  /** Returns the multiple of the election timeout for which the next entry may block a loop. */
  default int getTimeoutFactor() {
    return 1;
  }
}

package io.gemlog.replication;

import io.gemlog.protocol.shard.LogChange;

/** Receives the events of one {@link Primary}. */
public interface PrimaryListener {
  /** Creates the listeners of one server. */
  interface Factory {
    /** {@code primary} is starting, and any earlier one of its shard has stopped. */
    PrimaryListener createListener(Primary primary);

    /** Returns whether client writes are waiting for this server's capacity. */
    boolean isBacklogged();

    /** Returns whether a client that cannot follow a split has recently used this server. */
    default boolean hasOldClients() {
      return false;
    }
  }

  void onStateChanged(Primary.State state);

  /** {@code change} has committed, and is the latest that the shard's storage shows. */
  void onCommit(LogChange change);

  /** The commit sequence of a serving primary may have risen. */
  void onCommitsFinished();

  /**
   * Runs every {@link ReplicationSettings#TICK_NANOS} after a record, a read or {@link
   * Primary#activate}, for as long as {@link #hasTickWork}. Otherwise it runs every few seconds.
   */
  void onTick(long nowNanos);

  /** Returns whether something waits for the next tick. */
  boolean hasTickWork();

  /** Ticks resume after an interval without them, which was no stall. */
  void onActivated();
}

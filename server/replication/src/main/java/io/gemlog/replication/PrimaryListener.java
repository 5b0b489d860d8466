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
  }

  void onStateChanged(Primary.State state);

  /** {@code change} has committed, and is the latest that the shard's storage shows. */
  void onCommit(LogChange change);

  /** The commit sequence of a serving primary may have risen. */
  void onCommitsFinished();

  /** Runs every {@link ReplicationSettings#TICK_NANOS}. */
  void onTick(long nowNanos);
}

package io.gemlog.replication;

import io.gemlog.protocol.shard.LogChange;

/** Receives the events of one {@link Backup}. */
public interface CommitListener {
  /** {@code change} has committed. The shard's storage shows it when the current task ends. */
  void onCommit(LogChange change);

  /** The server is no longer a backup in that epoch. */
  void onStopped();
}

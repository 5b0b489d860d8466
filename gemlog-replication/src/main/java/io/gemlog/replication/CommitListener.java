package io.gemlog.replication;

import io.gemlog.protocol.shard.LogChange;

/** Observes the shards of which this server is the primary. */
public interface CommitListener {
  /** {@code change} has committed, and is the latest that the shard's storage shows. */
  void onCommit(int shard, LogChange change);

  /** This server is no longer the primary of {@code shard}. */
  void onPrimaryStopped(int shard);
}

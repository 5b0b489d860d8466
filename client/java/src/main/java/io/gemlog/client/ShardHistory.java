package io.gemlog.client;

import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.ShardLineage;

/** How far a client has read a shard, and the branches of the shard in the client's view. */
public record ShardHistory(HistoryMark mark, ShardLineage lineage) {
  /**
   * Returns whether the shard provably lacks records through {@code earlier}, as after a rollback.
   */
  public boolean omitsMark(HistoryMark earlier) {
    return earlier.branchId() != mark.branchId()
        && lineage.containsMark(mark)
        && !lineage.containsMark(earlier)
        && !lineage.hasForgottenEpoch(earlier.branchId() >>> Integer.SIZE);
  }
}

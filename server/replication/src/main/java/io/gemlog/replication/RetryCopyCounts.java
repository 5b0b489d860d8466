package io.gemlog.replication;

import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells the writes that a primary has committed with its current number of copies from the earlier
 * ones, whose receipts do not record theirs. Owned by the loop.
 */
final class RetryCopyCounts {
  private final Replica replica;
  private int copyCount;

  /** Each client's last request before that number applied. Null if none had fewer copies. */
  private @Nullable Long2LongHashMap earlierRequestIds;

  RetryCopyCounts(Replica replica) {
    this.replica = replica;
    onReconfigured();
  }

  /** Must precede the first commit in each version. */
  void onReconfigured() {
    if (replica.getMinCopyCount() >= replica.getCopyCount()) {
      earlierRequestIds = null;
    } else if (copyCount != replica.getCopyCount()) {
      earlierRequestIds = replica.getStorage().getSessions().copyLastRequestIds();
    }
    copyCount = replica.getCopyCount();
  }

  /** As {@link Primary#getCopyCountOfRetry}. */
  int getCopyCount(long clientId, long requestId) {
    return earlierRequestIds != null && requestId > Math.max(0, earlierRequestIds.get(clientId))
        ? copyCount
        : replica.getMinCopyCount();
  }
}

package io.gemlog.replication;

import io.gemlog.protocol.cluster.Metric;
import io.gemlog.storage.Storage;

/**
 * Bounds the memory of uncommitted writes, per server and per shard, so that no shard takes it all.
 */
final class WriteAdmission {
  private static final int SHARD_FRACTION = 4;

  private final Storage storage;
  private final ServerMetrics metrics;
  private final long maxBytes;
  private long pendingBytes;

  WriteAdmission(Storage storage, ServerMetrics metrics, long maxBytes) {
    this.storage = storage;
    this.metrics = metrics;
    this.maxBytes = maxBytes;
  }

  long getMaxShardBytes() {
    return maxBytes / SHARD_FRACTION;
  }

  /**
   * Returns whether a shard with {@code shardBytes} pending may accept one more write of any size.
   */
  boolean hasCapacity(long shardBytes) {
    return pendingBytes <= maxBytes && shardBytes <= getMaxShardBytes() && !storage.isOverloaded();
  }

  void addPendingBytes(long bytes) {
    pendingBytes += bytes;
    metrics.set(Metric.PENDING_WRITE_BYTES, pendingBytes);
  }
}

package io.gemlog.replication;

import io.gemlog.protocol.cluster.Metric;
import io.gemlog.storage.Storage;
import org.jspecify.annotations.Nullable;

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
   * Returns why a shard with {@code shardBytes} pending must refuse a write of any size, or null.
   */
  @Nullable String findOverload(long shardBytes) {
    if (pendingBytes > maxBytes) {
      return "pendingBytes=" + pendingBytes + " exceeds max-pending-bytes=" + maxBytes;
    }
    if (shardBytes > getMaxShardBytes()) {
      return "pendingBytes=" + shardBytes + " exceeds a shard's limit of " + getMaxShardBytes();
    }
    return storage.isOverloaded() ? "the server's flushes have fallen behind" : null;
  }

  void addPendingBytes(long bytes) {
    pendingBytes += bytes;
    metrics.set(Metric.PENDING_WRITE_BYTES, pendingBytes);
  }
}

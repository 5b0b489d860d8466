package io.gemlog.replication;

import io.gemlog.storage.Storage;

/**
 * Bounds the memory of uncommitted writes, per server and per shard, so that no shard takes it all.
 */
final class WriteAdmission {
  private static final int SHARD_FRACTION = 4;

  private final Storage storage;
  private final long maxBytes;
  private long pendingBytes;

  WriteAdmission(Storage storage, long maxBytes) {
    this.storage = storage;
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
  }
}

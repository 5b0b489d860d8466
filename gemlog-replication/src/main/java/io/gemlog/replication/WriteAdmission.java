package io.gemlog.replication;

import io.gemlog.protocol.cluster.Metric;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.storage.Storage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds uncommitted writes at three levels. The clients of a hot shard are asked to send less at
 * once. Above the window, or while flushes are behind, busy clients are made to wait, which keeps
 * the queues to the disk and the backups short. Above the memory limits, per server and per shard,
 * writes are refused. See journal/overload.md.
 */
final class WriteAdmission {
  private static final int SHARD_FRACTION = 4;

  /**
   * A failover leaves a backlog and slow, deoptimized code. The window must not limit throughput
   * then, so it is this many times wider.
   */
  private static final int WIDE_WINDOW_FACTOR = 16;

  private static final int LATE_PEER_TICKS = 3;
  private static final int FAILOVER_TICKS = 20;

  final HotShardDetector hotShards;
  private final Storage storage;
  private final ServerMetrics metrics;
  private final long maxBytes;
  private final long windowBytes;
  private int wideTicks;
  private boolean shardLimitedInTick;
  private long pendingBytes;

  /** The pending bytes of the shards that had stopped committing at the last tick. */
  private long stalledBytes;

  WriteAdmission(Storage storage, ServerMetrics metrics, ReplicationSettings settings) {
    this.storage = storage;
    this.metrics = metrics;
    this.maxBytes = settings.maxPendingBytes();
    this.windowBytes = settings.writeWindowBytes();
    this.hotShards = new HotShardDetector(settings.hotShardWindowBytes());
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
    return shardBytes > getMaxShardBytes()
        ? "pendingBytes=" + shardBytes + " exceeds a shard's limit of " + getMaxShardBytes()
        : null;
  }

  /**
   * Returns whether the clients of the shard that took {@code recentBytes} must be limited, and if
   * so counts this tick as backlogged in the metrics.
   */
  boolean tryLimitShard(HotShardDetector.RecentBytes recentBytes) {
    boolean limited = wideTicks == 0 && hotShards.isHot(recentBytes);
    shardLimitedInTick |= limited;
    return limited;
  }

  /** Stalled shards do not count, since clients must keep reaching the others. */
  boolean isBacklogged() {
    return (pendingBytes - stalledBytes) / (wideTicks > 0 ? WIDE_WINDOW_FACTOR : 1) > windowBytes
        || storage.isOverloaded();
  }

  /** Starts an interval, before the shards report their stalls again. */
  void onTick(long intervalNanos) {
    if (isBacklogged() || shardLimitedInTick) {
      metrics.add(
          Metric.BACKLOGGED_MILLISECONDS_TOTAL, TimeUnit.NANOSECONDS.toMillis(intervalNanos));
    }
    hotShards.onTick();
    shardLimitedInTick = false;
    stalledBytes = 0;
    wideTicks = Math.max(0, wideTicks - 1);
  }

  void onPeerStatusChanged(PeerStatus worstStatus) {
    if (worstStatus != PeerStatus.HEALTHY) {
      wideTicks =
          Math.max(wideTicks, worstStatus == PeerStatus.LATE ? LATE_PEER_TICKS : FAILOVER_TICKS);
    }
  }

  void addStalledBytes(long bytes) {
    stalledBytes += bytes;
  }

  void addPendingBytes(long bytes) {
    pendingBytes += bytes;
    metrics.set(Metric.PENDING_WRITE_BYTES, pendingBytes);
  }
}

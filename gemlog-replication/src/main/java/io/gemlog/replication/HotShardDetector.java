package io.gemlog.replication;

/**
 * Recognizes a shard that takes most of a server's writes while other shards have requests too.
 * Those of which the server is a backup count, since placement moves the other primaries away.
 * Owned by the loop. See journal/overload.md.
 */
final class HotShardDetector {
  /** A server counts as shared for this long after requests for two different shards. */
  private static final int SHARED_TICKS = 10;

  /**
   * A hot shard has recently taken this many windows, which is 20 to 40 a second. The limit thus
   * lapses before a slow server or a long round trip lets it starve a log that is merely busy.
   */
  private static final int MIN_RECENT_WINDOWS = 4;

  private final long minHotBytes;
  private final RecentBytes serverBytes = new RecentBytes();
  private int lastShard = -1;
  private int sharedTicks;

  /** A sum of bytes that halves at each tick. */
  static final class RecentBytes {
    private long bytes;

    void onTick() {
      bytes /= 2;
    }
  }

  HotShardDetector(int windowBytes) {
    this.minHotBytes = (long) MIN_RECENT_WINDOWS * windowBytes;
  }

  void recordRequest(int shard) {
    if (shard != lastShard) {
      lastShard = shard;
      sharedTicks = SHARED_TICKS;
    }
  }

  void recordFollowedWrite(int shard, int bytes) {
    recordRequest(shard);
    serverBytes.bytes += bytes;
  }

  void recordWrite(int shard, RecentBytes shardBytes, int bytes) {
    recordFollowedWrite(shard, bytes);
    shardBytes.bytes += bytes;
  }

  boolean isHot(RecentBytes shardBytes) {
    return shardBytes.bytes >= minHotBytes
        && shardBytes.bytes > serverBytes.bytes / 2
        && sharedTicks > 0;
  }

  void onTick() {
    serverBytes.onTick();
    sharedTicks = Math.max(0, sharedTicks - 1);
  }
}

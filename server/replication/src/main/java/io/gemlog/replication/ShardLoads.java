package io.gemlog.replication;

import io.gemlog.protocol.message.ControlMessage.ShardLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongCounterMap;

/**
 * The records that a server's primaries have committed since its last report. Owned by the loop.
 */
final class ShardLoads {
  private final Long2LongCounterMap recordCountsByShard = new Long2LongCounterMap(0);
  private long startNanos;

  ShardLoads(long nowNanos) {
    this.startNanos = nowNanos;
  }

  void addRecords(int shard, long recordCount) {
    recordCountsByShard.addAndGet(shard, recordCount);
  }

  /** Returns the rate of each shard that has committed anything, and starts the next interval. */
  List<ShardLoad> takeLoads(long nowNanos) {
    long intervalNanos = nowNanos - startNanos;
    List<ShardLoad> loads = new ArrayList<>();
    recordCountsByShard.forEach(
        (shard, recordCount) ->
            loads.add(
                new ShardLoad((int) shard, TimeUnit.SECONDS.toNanos(recordCount) / intervalNanos)));
    recordCountsByShard.clear();
    startNanos = nowNanos;
    return loads;
  }
}

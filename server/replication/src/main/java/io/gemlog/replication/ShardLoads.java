package io.gemlog.replication;

import io.gemlog.protocol.message.ControlMessage.ShardLoad;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongCounterMap;

/**
 * The records that a server's primaries have committed since its last report, and the sizes of the
 * large ones. Owned by the loop.
 */
final class ShardLoads {
  /** Each estimate searches the footer of every run. */
  private static final int MAX_ESTIMATES_PER_REPORT = 16;

  private final Long2LongCounterMap recordCountsByShard = new Long2LongCounterMap(0);
  private final Map<Primary, Long> largeSizes = new LinkedHashMap<>();
  private int nextReplicaIndex;
  private long startNanos;

  ShardLoads(long nowNanos) {
    this.startNanos = nowNanos;
  }

  void addRecords(int shard, long recordCount) {
    recordCountsByShard.addAndGet(shard, recordCount);
  }

  /** Estimates the sizes of the next few of {@code replicas}. */
  void updateSizes(List<Replica> replicas) {
    for (int count = Math.min(MAX_ESTIMATES_PER_REPORT, replicas.size()); count > 0; count--) {
      nextReplicaIndex = (nextReplicaIndex + 1) % replicas.size();
      if (replicas.get(nextReplicaIndex).getRole() instanceof Primary primary) {
        largeSizes.put(primary, primary.getStorage().estimateSizeBytes());
      }
    }
    largeSizes
        .entrySet()
        .removeIf(
            size ->
                size.getValue() < ShardLoad.MIN_REPORTED_BYTES
                    || size.getKey().getState() == Primary.State.STOPPED);
  }

  /**
   * Returns the load of each shard that is large or has committed anything, and starts the next
   * interval.
   */
  List<ShardLoad> takeLoads(long nowNanos) {
    long intervalNanos = nowNanos - startNanos;
    SortedMap<Integer, Long> sizesByShard = new TreeMap<>();
    recordCountsByShard.forEach((shard, _) -> sizesByShard.put((int) shard, 0L));
    largeSizes.forEach(
        (primary, size) -> sizesByShard.put(primary.getConfiguration().shard(), size));
    List<ShardLoad> loads = new ArrayList<>();
    sizesByShard.forEach(
        (shard, sizeBytes) -> {
          long rate = TimeUnit.SECONDS.toNanos(recordCountsByShard.get(shard)) / intervalNanos;
          loads.add(new ShardLoad(shard, rate, sizeBytes));
        });
    recordCountsByShard.clear();
    startNanos = nowNanos;
    return loads;
  }
}

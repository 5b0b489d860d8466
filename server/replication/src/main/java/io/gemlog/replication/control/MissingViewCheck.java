package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardLineage;
import io.gemlog.replication.witness.Segment;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps a disk without an intact stored view out, unless its records provably belong to the
 * cluster's history. Owned by the event loop.
 *
 * <p>Records that precede every recovery are tested by their position. Later ones may be from
 * before a rollback that has reused their epochs, or will reuse them. No incarnation proves
 * otherwise, since a rollback reuses those too. The random branch id that the storage has written
 * ahead of the records does.
 */
final class MissingViewCheck {
  private final Storage storage;
  private final Map<Integer, Long> storedEpochsByShard;

  /** The disk is known to have followed each branch that began by this epoch. */
  private final Map<Integer, Long> provenEpochsByShard = new HashMap<>();

  /** {@code partialView} precedes the damage in a file, and {@link RollbackCheck} compares it. */
  MissingViewCheck(Storage storage, ClusterView partialView) {
    this.storage = storage;
    storedEpochsByShard = findStoredEpochs(storage);
    for (int shard : storedEpochsByShard.keySet()) {
      if (shard < partialView.getShardCount()) {
        provenEpochsByShard.put(shard, partialView.getShard(shard).epoch());
      }
    }
  }

  /** Returns the latest epoch in the replica and the segments of each shard. */
  static Map<Integer, Long> findStoredEpochs(Storage storage) {
    Map<Integer, Long> epochsByShard = new TreeMap<>();
    for (int key : storage.getShards()) {
      epochsByShard.merge(
          Segment.getShardOfKey(key), getLatestEpoch(storage.openShard(key)), Math::max);
    }
    return epochsByShard;
  }

  private static long getLatestEpoch(ShardStorage records) {
    ShardStorage.Transfer transfer = records.getTransfer();
    return Math.max(
        records.getLastPosition().epoch(),
        transfer == null ? 0 : transfer.snapshot().position().epoch());
  }

  /** Stops the server if {@code delta} has a recovery that the disk may have passed without. */
  void checkHistory(ClusterDelta delta) {
    for (ShardConfiguration current : delta.shards()) {
      long storedEpoch = storedEpochsByShard.getOrDefault(current.shard(), 0L);
      ShardLineage lineage = current.recoveries().lineage();
      long provenEpoch =
          Math.max(
              provenEpochsByShard.getOrDefault(current.shard(), 0L),
              lineage.findStartOf(storage.getBranchId(current.shard())));
      boolean ahead = storedEpoch > current.epoch();
      if (ahead || lineage.findBranchStart(storedEpoch) > provenEpoch) {
        throw new NodeFailureException(
            "the disk has no intact view in file=%s or file=%s, so its records of epoch=%d in shard=%d may be from a history that a rollback has replaced: keep this data directory, and start with an empty one. If the cluster was not rolled back without this disk, you may instead replace file=%s with that of a running server"
                .formatted(
                    ViewStore.FILE_NAME,
                    ViewStore.COPY_FILE_NAME,
                    storedEpoch,
                    current.shard(),
                    ViewStore.FILE_NAME));
      }
    }
  }
}

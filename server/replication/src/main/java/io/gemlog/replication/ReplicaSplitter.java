package io.gemlog.replication;

import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.replication.witness.Segment;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.storage.Storage;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the splits of the view to the storage. That must precede the installation of the view's
 * configurations, so that a child's replica has exactly the records from before its first epoch.
 */
final class ReplicaSplitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSplitter.class);

  private ReplicaSplitter() {}

  /** Returns the new shards of which the storage now has a replica. */
  static List<Integer> splitReplicas(ReplicationContext context) {
    ShardMap map = context.view().getShardMap();
    Storage storage = context.storage();
    if (map.getShardCount() == 0 || map.equals(storage.getShardMap())) {
      return List.of();
    }
    if (storage.getShardMap().hasSplits() && !map.continues(storage.getShardMap())) {
      checkUnknownSplits(storage, map);
    }
    List<Integer> children =
        storage.applyShardMap(
            map, child -> mayNeedReplica(context, context.view().getShard(child)));
    if (!children.isEmpty()) {
      LOGGER.debug("Split replicas for shards={}", children);
    }
    return children;
  }

  /** Spares a disk that has missed many splits the thousands of replicas that it would drop. */
  private static boolean mayNeedReplica(ReplicationContext context, ShardConfiguration child) {
    return child.involvesServer(context.self().serverId())
        || !Retention.isAtFullStrength(context.view(), child)
        || !child.recoveries().points().stream().allMatch(RecoveryPoint::accepted);
  }

  /** Stops the server if it holds a shard whose split the controllers do not know. */
  private static void checkUnknownSplits(Storage storage, ShardMap map) {
    ShardMap stored = storage.getShardMap();
    int commonCount = map.countCommonShards(stored);
    for (int key : storage.getShards()) {
      int shard = Segment.getShardOfKey(key);
      if (shard >= stored.getShardCount() || stored.getRangeVersion(shard) > commonCount) {
        throw new NodeFailureException(
            "the cluster was rolled back without this disk, which holds shard=%d from after a split that the controllers do not know: the server can join only with an empty data directory. Keep this one, which may hold entries that the cluster lacks"
                .formatted(shard));
      }
    }
  }
}

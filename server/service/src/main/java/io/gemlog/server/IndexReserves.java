package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.IndexSpace;
import io.gemlog.protocol.cluster.ShardConfiguration;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * This server's {@link PrefixReserve} in the log index of each server that stores its shards. The
 * primaries divide a server's reserve in proportion to their shards on it, so no choice of names
 * takes more of it than a prefix's share. Owned by the loop. See
 * journal/chosen-names-spent-the-index-reserve.md.
 */
final class IndexReserves {
  private final ClusterView view;
  private final long reserveBytes;
  private final Int2ObjectHashMap<PrefixReserve> reservesByServerId = new Int2ObjectHashMap<>();

  IndexReserves(ClusterView view, long indexBytes) {
    this.view = view;
    this.reserveBytes = indexBytes / IndexSpace.PREFIX_RESERVE_DIVISOR;
  }

  /** This server is the primary in {@code configuration}. */
  boolean hasCapacity(ShardConfiguration configuration, LogName name, long bytes) {
    return configuration.getServerIds().stream()
        .allMatch(serverId -> getReserve(configuration, serverId).hasCapacity(name, bytes));
  }

  void addBytes(ShardConfiguration configuration, LogName name, long bytes) {
    for (int serverId : configuration.getServerIds()) {
      getReserve(configuration, serverId).addBytes(name, bytes);
    }
  }

  /** Must follow once no index is full. */
  void clear() {
    if (!reservesByServerId.isEmpty()) {
      reservesByServerId.clear();
    }
  }

  /** The size is fixed at the first use, or a handoff could leave less than is already used. */
  private PrefixReserve getReserve(ShardConfiguration configuration, int serverId) {
    PrefixReserve reserve = reservesByServerId.get(serverId);
    if (reserve == null) {
      reserve = new PrefixReserve(computeCapacityBytes(configuration, serverId));
      reservesByServerId.put(serverId, reserve);
    }
    return reserve;
  }

  private long computeCapacityBytes(ShardConfiguration configuration, int serverId) {
    int ownCount = 1;
    int totalCount = 1;
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      ShardConfiguration other = view.getShard(shard);
      if (shard != configuration.shard() && other.involvesServer(serverId)) {
        totalCount++;
        ownCount += other.getPrimary().equals(configuration.getPrimary()) ? 1 : 0;
      }
    }
    return reserveBytes * ownCount / totalCount;
  }
}

package io.gemlog.controller.placement;

import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A server, or one of its partitions, within one {@link Layout}. */
final class Server {
  /** Placement avoids giving a server more peers than this, since each costs heartbeats. */
  private static final int PEER_LIMIT = 32;

  final int id;
  final String zone;
  final String host;
  final Availability availability;

  /** False if its disk is lost. */
  final boolean hasDisk;

  private final ServerLocation location;
  int replicaCount;
  int learnerCount;

  /** The number of shards shared with each peer, by server id. */
  private final Map<Integer, Integer> sharedShardCounts = new HashMap<>();

  Server(ServerInfo info, Availability availability) {
    this.id = info.id();
    this.zone = info.location().zone();
    this.host = zone + "/" + info.location().host();
    this.availability = availability;
    this.hasDisk = info.hasDiskOf(info.toMember());
    this.location = info.location();
  }

  int getServerId() {
    return Partitions.getServerId(id);
  }

  int getPartitionCount() {
    return location.partitionCount();
  }

  /** Returns whether {@code others} include this partition or one of its siblings. */
  boolean sharesServerWith(List<Server> others) {
    for (Server other : others) {
      if (Partitions.isSameServer(id, other.id)) {
        return true;
      }
    }
    return false;
  }

  boolean isAvailable() {
    return availability.isAvailable();
  }

  boolean acceptsPrimaries() {
    return isAvailable() && availability != Availability.BACKUP_ONLY;
  }

  boolean hasLowDisk() {
    return availability == Availability.LOW_DISK;
  }

  /** Counts one more shard, or one fewer, with the given {@code targets}, this server included. */
  void countShard(List<Server> targets, int delta) {
    replicaCount += delta;
    for (Server peer : targets) {
      if (peer.id != id) {
        sharedShardCounts.merge(
            peer.id, delta, (count, change) -> count + change == 0 ? null : count + change);
      }
    }
  }

  /** Returns the cost of the failure domains shared with {@code others}. Zones outweigh hosts. */
  int getConflictCost(List<Server> others) {
    int cost = 0;
    for (Server other : others) {
      cost += location.getConflictCost(other.location);
    }
    return cost;
  }

  /** Returns how many of {@code others} would become peers although one side is at the limit. */
  int countExcessPeers(List<Server> others) {
    int count = 0;
    for (Server other : others) {
      if (Math.max(sharedShardCounts.size(), other.sharedShardCounts.size()) >= PEER_LIMIT
          && !sharedShardCounts.containsKey(other.id)) {
        count++;
      }
    }
    return count;
  }

  int countNewPeers(List<Server> others) {
    int count = 0;
    for (Server other : others) {
      count += sharedShardCounts.containsKey(other.id) ? 0 : 1;
    }
    return count;
  }

  int countSharedShards(List<Server> others) {
    int count = 0;
    for (Server other : others) {
      count += sharedShardCounts.getOrDefault(other.id, 0);
    }
    return count;
  }
}

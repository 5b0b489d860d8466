package io.gemlog.controller.placement;

import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Places the shards of a new cluster. The servers form a ring in which failure domains alternate.
 * Primaries go around the ring, and each takes its backups from its neighbors, which bounds the
 * peers of a server however large the cluster is.
 */
final class InitialPlacement {
  /**
   * The neighbors on each side. A server's peers are within twice this distance. Each peer costs
   * heartbeats, and takes a share of a failed server's load; see journal/ring-placement.md.
   */
  private static final int NEIGHBOR_DISTANCE = 4;

  private InitialPlacement() {}

  static void placeShards(Layout layout, int shardCount) {
    List<Server> ring = createRing(layout.getAvailableServers());
    // With fewer shards than servers, the primaries are spread out so that backups are too.
    int stride = Math.max(1, ring.size() / shardCount);
    for (int shard = 0; shard < shardCount; shard++) {
      layout.setTarget(shard, 0, ring.get(shard * stride % ring.size()));
    }
    int serverCount = layout.groupAvailablePartitions().size();
    for (int index = 1;
        index < Math.min(ShardConfiguration.REPLICATION_FACTOR, serverCount);
        index++) {
      for (int shard = 0; shard < shardCount; shard++) {
        List<Server> chosen = layout.getTargets(shard);
        int center = shard * stride;
        List<Server> neighbors = new ArrayList<>();
        for (int offset = -NEIGHBOR_DISTANCE; offset <= NEIGHBOR_DISTANCE; offset++) {
          neighbors.add(ring.get(Math.floorMod(center + offset, ring.size())));
        }
        boolean hasNeighbor =
            neighbors.stream().anyMatch(server -> !server.sharesServerWith(chosen));
        layout.setTarget(shard, index, chooseServer(hasNeighbor ? neighbors : ring, chosen));
        if (layout.hasAvoidableConflict(layout.getTargets(shard))) {
          layout.setTarget(shard, index, chooseServer(ring, chosen));
        }
      }
    }
  }

  private static Server chooseServer(List<Server> candidates, List<Server> chosen) {
    return candidates.stream()
        .filter(server -> !server.sharesServerWith(chosen))
        .min(
            Comparator.<Server>comparingInt(server -> server.getConflictCost(chosen))
                .thenComparingInt(server -> server.replicaCount)
                .thenComparingInt(server -> server.countSharedShards(chosen)))
        .orElseThrow();
  }

  private static List<Server> createRing(List<Server> servers) {
    return interleaveGroups(
        groupServers(servers, server -> server.zone).stream()
            .map(InitialPlacement::interleaveHosts)
            .toList());
  }

  private static List<Server> interleaveHosts(List<Server> zone) {
    return interleaveGroups(
        groupServers(zone, server -> server.host).stream()
            .map(host -> interleaveGroups(groupServers(host, Server::getServerId)))
            .toList());
  }

  private static <K extends Comparable<K>> List<List<Server>> groupServers(
      List<Server> servers, Function<Server, K> key) {
    return List.copyOf(
        servers.stream()
            .collect(Collectors.groupingBy(key, TreeMap::new, Collectors.toList()))
            .values());
  }

  /** Merges {@code groups} so that each is spread evenly over the result. */
  private static List<Server> interleaveGroups(List<List<Server>> groups) {
    record Slot(double fraction, Server server) {}
    List<Slot> slots = new ArrayList<>();
    for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
      List<Server> group = groups.get(groupIndex);
      double phase = (groupIndex + 0.5) / groups.size();
      for (int index = 0; index < group.size(); index++) {
        slots.add(new Slot((index + phase) / group.size(), group.get(index)));
      }
    }
    return slots.stream()
        .sorted(Comparator.comparingDouble(Slot::fraction))
        .map(Slot::server)
        .toList();
  }
}

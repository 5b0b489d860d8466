package io.gemlog.http.transport;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Identifies the servers that fail together, so that a tab can keep its two sockets apart. A
 * greeting needs no token, so it names no zone or host. Owned by the loop.
 */
final class FailureDomains {
  private static final List<Function<ServerLocation, String>> LEVELS =
      List.of(ServerLocation::zone, ServerLocation::host);

  private final SortedMap<Integer, ServerLocation> locationsByServerId = new TreeMap<>();

  void putServer(ServerInfo server) {
    int serverId = Partitions.getServerId(server.id());
    if (server.drainState() == DrainState.DECOMMISSIONED) {
      locationsByServerId.remove(serverId);
    } else {
      locationsByServerId.put(serverId, server.location());
    }
  }

  /**
   * Returns the lowest id in the zone of {@code serverId}, or on its host if there is only one
   * zone. Returns {@code serverId} if all servers share a host, since a tab then has no better
   * choice.
   */
  int getDomainId(int serverId) {
    ServerLocation own = locationsByServerId.get(serverId);
    if (own == null) {
      return serverId;
    }
    for (Function<ServerLocation, String> level : LEVELS) {
      List<Integer> domain =
          locationsByServerId.entrySet().stream()
              .filter(entry -> level.apply(entry.getValue()).equals(level.apply(own)))
              .map(Map.Entry::getKey)
              .toList();
      if (domain.size() < locationsByServerId.size()) {
        return domain.getFirst();
      }
    }
    return serverId;
  }
}

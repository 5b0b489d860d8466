package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ServerInfo;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The trusted disks that were replaced at feature level 1, whose snapshots have no field for them.
 * They stay in memory until the decision that raises the level records them. Owned by the loop.
 */
final class Level1DiskHistory {
  private final SortedMap<Integer, ServerDetails> servers = new TreeMap<>();

  /** Runs {@code change}, and remembers each disk that {@code state} stops trusting meanwhile. */
  void observeChange(ClusterState state, Runnable change) {
    List<Map.Entry<ServerInfo, ServerDetails>> previous =
        state.getView().getServers().stream()
            .map(server -> Map.entry(server, state.getServerDetails(server.id())))
            .toList();
    change.run();
    for (Map.Entry<ServerInfo, ServerDetails> entry : previous) {
      ServerInfo server = entry.getKey();
      AbsentDisk replaced =
          state.hasDiskOf(server.toMember()) ? null : AbsentDisk.of(server, entry.getValue());
      if (replaced != null) {
        servers.computeIfAbsent(server.id(), _ -> new ServerDetails()).addAbsentDisk(replaced);
      }
    }
  }

  void copyDisksTo(ClusterState draft) {
    servers.forEach((id, details) -> draft.getServerDetails(id).addAbsentDisksOf(details));
  }
}

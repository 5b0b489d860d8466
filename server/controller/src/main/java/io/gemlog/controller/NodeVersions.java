package io.gemlog.controller;

import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;

import io.gemlog.controller.state.ClusterState;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerStatus;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.runtime.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The protocol versions of the nodes that are connected to this controller. Owned by the loop. */
final class NodeVersions {
  /** The latest connection of each node, while it is open. */
  private final Map<String, Connection> connections = new HashMap<>();

  void addConnection(Hello node, Connection connection) {
    connections.put(formatNode(node), connection);
  }

  void removeConnection(Hello node, Connection connection) {
    connections.remove(formatNode(node), connection);
  }

  int getLowestVersion() {
    return connections.values().stream()
        .mapToInt(Connection::getVersion)
        .min()
        .orElse(PROTOCOL_VERSION);
  }

  /** Returns the nodes that keep this leader from raising the feature level to its own version. */
  List<String> findOutdatedNodes(ClusterState state, List<ControllerStatus> controllers) {
    if (state.getView().getFeatureLevel() == PROTOCOL_VERSION) {
      return List.of();
    }
    return Stream.concat(
            controllers.stream()
                .filter(controller -> controller.role() != ControllerRole.LEADER)
                .map(controller -> ControllerId.formatId(controller.id())),
            state.getView().getServers().stream()
                .filter(server -> server.hasDiskOf(server.toMember()))
                .map(ServerInfo::id)
                .filter(
                    id -> state.getServerDetails(id).getDrainState() != DrainState.DECOMMISSIONED)
                .map(ServerInfo::formatId))
        .filter(this::isOutdated)
        .toList();
  }

  private boolean isOutdated(String node) {
    Connection connection = connections.get(node);
    return connection == null || connection.getVersion() < PROTOCOL_VERSION;
  }

  private static String formatNode(Hello node) {
    int id = (int) node.id();
    return node.role() == Role.SERVER ? ServerInfo.formatId(id) : ControllerId.formatId(id);
  }
}

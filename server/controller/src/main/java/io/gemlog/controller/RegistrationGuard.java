package io.gemlog.controller;

import static java.util.Objects.requireNonNull;

import io.gemlog.controller.state.ClusterState;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.runtime.Connection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Keeps a process from taking the id or the address of a server that still runs. A copied directory
 * or configuration equals the original, so only the original's silence shows that it has stopped.
 *
 * <p>The registration waits while that server is pinged. A response refuses it, and the end of the
 * server's connection or of its reports lets it proceed. Local to one term of a leader.
 */
final class RegistrationGuard {
  private record Waiting(Register request, Connection connection, ServerInfo owner) {}

  private final ClusterState state;
  private final Liveness liveness;
  private final BiConsumer<Register, Connection> retry;
  private final Map<Integer, Connection> reportingConnections = new HashMap<>();

  /** The latest registration that waits for each pinged connection. Others are sent again. */
  private final Map<Connection, Waiting> waitingByOwner = new HashMap<>();

  RegistrationGuard(ClusterState state, Liveness liveness, BiConsumer<Register, Connection> retry) {
    this.state = state;
    this.liveness = liveness;
    this.retry = retry;
  }

  void recordReport(int serverId, Connection connection) {
    reportingConnections.put(serverId, connection);
  }

  /** Returns whether {@code request} may proceed now. */
  boolean tryAdmit(Register request, Connection connection) {
    for (ServerInfo server : state.getView().getServers()) {
      boolean sameId = server.id() == request.serverId();
      boolean sameAddress = server.location().address().equals(request.location().address());
      if (server.processId() == request.processId() || !(sameId || sameAddress)) {
        continue;
      }
      if (liveness.isRunning(server.toMember())) {
        pingOwner(new Waiting(request, connection, server));
        return false;
      } else if (sameId != sameAddress && !liveness.isWarm()) {
        return false;
      }
    }
    return true;
  }

  /** The ping also makes a machine that has rebooted reset the connection. */
  private void pingOwner(Waiting waiting) {
    Connection owner = requireNonNull(reportingConnections.get(waiting.owner().id()));
    waitingByOwner.put(owner, waiting);
    owner.send(new Ping());
  }

  void handlePong(Connection owner) {
    Waiting waiting = waitingByOwner.remove(owner);
    if (waiting != null) {
      waiting.connection().send(new Goodbye(describeConflict(waiting.request(), waiting.owner())));
    }
  }

  void handleDisconnect(Connection connection) {
    waitingByOwner.values().removeIf(waiting -> waiting.connection().equals(connection));
    Waiting waiting = waitingByOwner.remove(connection);
    if (waiting != null) {
      retry.accept(waiting.request(), waiting.connection());
    }
  }

  private static String describeConflict(Register request, ServerInfo owner) {
    return owner.id() == request.serverId()
        ? "id=%d is in use by the server at %s: choose another id, or stop that server"
            .formatted(owner.id(), owner.location().address())
        : "address=%s is in use by %s: choose another address, or stop that server"
            .formatted(owner.location().address(), ServerInfo.formatId(owner.id()));
  }
}

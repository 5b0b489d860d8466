package io.gemlog.server;

import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Relay;
import io.gemlog.replication.Replicator;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.ConnectionRelay;
import io.gemlog.runtime.PrefetchingHandler;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.MutableReference;
import org.jspecify.annotations.Nullable;

/**
 * Checks the handshake of an accepted connection, then passes it to a client session, a client
 * relay or a peer link.
 */
final class InboundConnection implements PrefetchingHandler {
  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ServerContext server;
  private final Connection connection;
  private @Nullable ConnectionHandler delegate;

  /** The timer's only reference to this, so that it does not keep a closed connection in memory. */
  private final MutableReference<InboundConnection> timerTarget = new MutableReference<>(this);

  InboundConnection(ServerContext server, Connection connection) {
    this.server = server;
    this.connection = connection;
    MutableReference<InboundConnection> target = timerTarget;
    server
        .loop()
        .schedule(
            HANDSHAKE_TIMEOUT_NANOS,
            () ->
                Optional.ofNullable(target.get())
                    .ifPresent(InboundConnection::closeIfUnidentified));
  }

  private void closeIfUnidentified() {
    if (delegate == null || (delegate instanceof ConnectionRelay relay && !relay.isOpen())) {
      connection.close();
    }
  }

  @Override
  public void prefetchMessages(List<Message> messages) {
    if (delegate instanceof PrefetchingHandler prefetching) {
      prefetching.prefetchMessages(messages);
    }
  }

  @Override
  public void onMessage(Message message) {
    if (delegate != null) {
      delegate.onMessage(message);
    } else if (message instanceof Hello hello) {
      onHello(hello);
    } else if (message instanceof Relay relay) {
      delegate =
          new ConnectionRelay(
              server.network(),
              connection,
              relay.target(),
              hello -> isRelayPermitted(hello, relay));
    } else {
      refuseConnection("expected Hello, but got " + message.getClass().getSimpleName());
    }
  }

  /** Only a client is relayed, and only to a server of this cluster. */
  private boolean isRelayPermitted(Hello hello, Relay relay) {
    return hello.role() == SessionMessage.Role.CLIENT
        && server.views().getView().getServers().stream()
            .anyMatch(info -> info.location().address().equals(relay.target()));
  }

  private void onHello(Hello hello) {
    timerTarget.set(null);
    String incompatibility = server.handshake().findIncompatibility(hello);
    if (incompatibility == null) {
      incompatibility =
          server.views().getView().getShardMap().findClientRefusal(hello.protocolVersion());
    }
    Replicator replicator = server.replicator().get();
    if (incompatibility != null) {
      refuseConnection(incompatibility);
    } else if (mayHaveForeignCursors(hello)) {
      refuseConnection("the client sets no clusterId, and " + ClusterMetadata.CURSOR_RESET_ADVICE);
    } else if (hello.role() != SessionMessage.Role.SERVER) {
      connection.send(server.createHello().toResponse(hello));
      ClientSession session = new ClientSession(server, connection, hello.id());
      delegate =
          hello.protocolVersion() < 3 && server.routesToSiblings()
              ? new PartitionRouter(server, connection, hello, session)
              : session;
    } else if (replicator != null) {
      delegate = replicator.acceptLink(connection, hello);
    } else {
      connection.close();
    }
  }

  /** A later client tests this itself. This one would adopt the cluster id of any greeting. */
  private boolean mayHaveForeignCursors(Hello hello) {
    return hello.protocolVersion() < 3
        && hello.clusterId().isEmpty()
        && server.views().getView().getMetadata().awaitsCursorReset();
  }

  private void refuseConnection(String reason) {
    connection.send(new Goodbye(reason));
    connection.close();
  }

  @Override
  public void onDrained() {
    if (delegate != null) {
      delegate.onDrained();
    }
  }

  @Override
  public void onClose(boolean refused, String reason) {
    timerTarget.set(null);
    if (delegate != null) {
      delegate.onClose(refused, reason);
    }
  }
}

package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ClientMessage.EraseData;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.RequireHistory;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.Unsubscribe;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.ConnectionRelay;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves a client of protocol version 2, which has one connection for all partitions of a server.
 * Partition 0 relays each request to the sibling that its view names. That sibling checks the
 * request as usual, so an outdated view costs only a retry. Owned by the loop.
 */
final class PartitionRouter implements ConnectionHandler {
  private final ServerContext server;
  private final ClusterView view;
  private final Connection connection;
  private final Hello hello;
  private final ClientSession session;
  private final Map<Integer, ConnectionRelay> relaysById = new TreeMap<>();

  /** It belongs to the next message, and so has the same recipient. */
  private @Nullable RequireHistory historyRequirement;

  private boolean closed;

  PartitionRouter(ServerContext server, Connection connection, Hello hello, ClientSession session) {
    this.server = server;
    this.view = server.views().getView();
    this.connection = connection;
    this.hello = hello;
    this.session = session;
    session.setCloseListener(this::close);
  }

  @Override
  public void onMessage(Message message) {
    switch (message) {
      case RequireHistory requirement -> historyRequirement = requirement;
      case Write write -> forwardRequest(write, findShard(write.name()));
      case Read read -> forwardRequest(read, findShard(read.name()));
      case Subscribe subscribe -> forwardRequest(subscribe, findShard(subscribe.name()));
      case ListLogs list -> forwardRequest(list, list.shard());
      case GrantCredit _, Unsubscribe _ -> {
        relaysById.values().forEach(relay -> relay.onMessage(message));
        session.onMessage(message);
      }
      case EraseData erase ->
          session.refuseRequest(
              erase.requestId(),
              RefusalCode.INVALID,
              "this client would erase only one partition of the server: upgrade it");
      default -> session.onMessage(message);
    }
  }

  private int findShard(LogName name) {
    return view.getShardMap().getShard(name);
  }

  private void forwardRequest(Message request, int shard) {
    ConnectionHandler recipient =
        shard < view.getShardCount() ? selectRecipient(view.getShard(shard)) : session;
    if (historyRequirement != null) {
      recipient.onMessage(historyRequirement);
      historyRequirement = null;
    }
    recipient.onMessage(request);
  }

  /** At most one partition of this server is a member. */
  private ConnectionHandler selectRecipient(ShardConfiguration configuration) {
    for (Member member : configuration.members()) {
      if (Partitions.areSiblings(member.serverId(), server.handshake().serverId())) {
        return relaysById.computeIfAbsent(member.serverId(), this::openRelay);
      }
    }
    return session;
  }

  private ConnectionRelay openRelay(int siblingId) {
    return ConnectionRelay.openBranch(
        server.network(),
        connection,
        view.getServer(siblingId).location().address(),
        hello,
        this::close);
  }

  @Override
  public void onDrained() {
    relaysById.values().forEach(ConnectionRelay::onDrained);
    session.onDrained();
  }

  @Override
  public void onClose(boolean refused, String reason) {
    close();
  }

  /** The client repeats its requests only if it loses the whole connection. */
  private void close() {
    if (!closed) {
      closed = true;
      String reason = "a part of the connection has closed";
      List.copyOf(relaysById.values()).forEach(relay -> relay.onClose(false, reason));
      session.onClose(false, reason);
    }
  }
}

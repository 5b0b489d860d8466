package io.gemlog.server;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.FetchStatistics;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.ClientMessage.InspectReplica;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.ReplicaStatus;
import io.gemlog.protocol.message.ClientMessage.StatisticsResult;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.Unsubscribe;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.replication.Primary;
import io.gemlog.replication.Replicator;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One client connection: validates each request and routes it to the primary of its shard. */
final class ClientSession implements ConnectionHandler {
  /** A client that leaves this much unread is disconnected. */
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  private final ServerContext server;
  private final Connection connection;
  private final long clientId;
  private final ClusterView view;
  private final Subscriptions subscriptions;
  private final QueryScheduler queries;
  private final InputScheduler.Input input;
  private final Long2ObjectHashMap<Subscription> subscriptionsById = new Long2ObjectHashMap<>();

  ClientSession(ServerContext server, Connection connection, long clientId) {
    this.server = server;
    this.connection = connection;
    this.clientId = clientId;
    this.view = server.views().getView();
    this.subscriptions = server.subscriptions();
    this.queries =
        new QueryScheduler(server.loop(), connection, server.readQuota(), server.runningReads());
    this.input = server.inputs().createInput(connection);
  }

  @Override
  public void onMessage(Message message) {
    input.countRequest();
    if (connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
      close();
      return;
    }
    switch (message) {
      case Write write -> onWrite(write);
      case Read read -> onRead(read);
      case GrantCredit grant -> onGrantCredit(grant);
      case Subscribe subscribe -> onSubscribe(subscribe);
      case Unsubscribe unsubscribe -> removeSubscription(unsubscribe.requestId());
      case ListLogs list -> onListLogs(list);
      case InspectReplica inspect -> onInspectReplica(inspect);
      case FetchStatistics fetch ->
          connection.send(new StatisticsResult(fetch.requestId(), server.statistics().get()));
      case Ping _ -> connection.send(new Pong(view.getIndex()));
      case FetchView fetch -> server.views().respondToFetch(connection, fetch);
      case Goodbye _ -> close();
      default -> {
        connection.send(
            new Goodbye("a data server does not accept " + message.getClass().getSimpleName()));
        close();
      }
    }
  }

  private void onWrite(Write write) {
    input.countWrite();
    try {
      write.name().validate();
      write.operation().validate();
    } catch (IllegalArgumentException e) {
      refuseRequest(write.requestId(), RefusalCode.INVALID, String.valueOf(e.getMessage()));
      return;
    }
    int shard = getShard(write.name());
    Replicator replicator = server.replicator().get();
    Primary primary = replicator == null ? null : replicator.findPrimary(shard);
    if (primary != null) {
      primary.submitWrite(clientId, write, connection);
    } else if (replicator == null || !replicator.tryHoldWrite(shard, clientId, write, connection)) {
      redirectRequest(write.requestId());
    }
  }

  /** Returns whether a name that the server would keep in memory has a legal size, or refuses. */
  private boolean checkNameBytes(long requestId, int nameBytes) {
    if (nameBytes > Limits.MAX_NAME_BYTES) {
      refuseRequest(
          requestId,
          RefusalCode.INVALID,
          "log name bytes=%d exceeds the limit of %d".formatted(nameBytes, Limits.MAX_NAME_BYTES));
    }
    return nameBytes <= Limits.MAX_NAME_BYTES;
  }

  private void onRead(Read read) {
    if (!checkNameBytes(read.requestId(), read.name().getBytes().length)) {
      return;
    }
    Primary primary = findPrimary(read.requestId(), getShard(read.name()));
    if (primary != null) {
      new Query.ReadQuery(this, primary, read).submitQuery();
    }
  }

  private void onListLogs(ListLogs list) {
    int afterNameBytes = list.afterName() == null ? 0 : list.afterName().getBytes().length;
    if (!checkNameBytes(list.requestId(), Math.max(list.prefix().length(), afterNameBytes))) {
      return;
    }
    Primary primary = findPrimary(list.requestId(), list.shard());
    if (primary != null) {
      new Query.ListQuery(this, primary, list).submitQuery();
    }
  }

  private void onSubscribe(Subscribe request) {
    long requestId = request.requestId();
    removeSubscription(requestId);
    if (!checkNameBytes(requestId, request.name().getBytes().length)) {
      return;
    }
    if (request.fromEntryNumber() < 1) {
      refuseRequest(
          requestId,
          RefusalCode.INVALID,
          "fromEntryNumber=" + request.fromEntryNumber() + " is below 1");
      return;
    }
    int shard = getShard(request.name());
    Primary primary = findPrimary(requestId, shard);
    if (primary == null) {
      return;
    }
    LogState state = primary.getStorage().getLogState(request.name());
    if (primary.expireIfDue(request.name(), state, /* resetTtl= */ false)) {
      refuseRequest(requestId, RefusalCode.UNAVAILABLE, describeExpiry(request.name()));
    } else {
      startSubscription(request, new Subscription(this, shard, primary.getStorage(), request));
    }
  }

  private void startSubscription(Subscribe request, Subscription subscription) {
    if (!subscriptions.tryAdd(subscription)) {
      refuseRequest(request.requestId(), RefusalCode.OVERLOADED, subscriptions.describeRefusal());
      return;
    }
    subscriptionsById.put(request.requestId(), subscription);
    if (subscription.isConditionSatisfied()) {
      subscription.addCredit(request.creditBytes());
    } else {
      subscription.endWithConflict();
    }
  }

  private void onGrantCredit(GrantCredit grant) {
    Subscription subscription = subscriptionsById.get(grant.requestId());
    if (subscription != null) {
      subscription.addCredit(grant.creditBytes());
    }
  }

  private void onInspectReplica(InspectReplica request) {
    Replicator replicator = server.replicator().get();
    if (replicator == null) {
      refuseRequest(request.requestId(), RefusalCode.UNAVAILABLE, "the server is not ready");
      return;
    }
    ReplicaStatus status = replicator.inspectReplica(request);
    if (status == null) {
      refuseRequest(request.requestId(), RefusalCode.UNAVAILABLE, "the replica is not synced yet");
    } else {
      connection.send(status);
    }
  }

  void removeSubscription(long requestId) {
    Subscription subscription = subscriptionsById.remove(requestId);
    if (subscription != null) {
      subscriptions.remove(subscription);
    }
  }

  private int getShard(LogName name) {
    return name.getShard(view.getShardCount());
  }

  /** Returns the serving primary of {@code shard}, or refuses the request and returns null. */
  private @Nullable Primary findPrimary(long requestId, int shard) {
    Replicator replicator = server.replicator().get();
    Primary primary = replicator == null ? null : replicator.findPrimary(shard);
    if (replicator == null) {
      redirectRequest(requestId);
    } else if (primary == null) {
      replicator.scheduleRedirect(shard, () -> redirectRequest(requestId));
    }
    return primary;
  }

  /** Tells the client to find the primary in a view at least as new as this server's. */
  void redirectRequest(long requestId) {
    connection.send(
        new Refusal(
            requestId,
            RefusalCode.NOT_PRIMARY,
            view.getIndex(),
            "the server is not serving as the primary"));
  }

  static String describeExpiry(LogName name) {
    return "log=" + name + " has expired, and its deletion is not yet committed";
  }

  void refuseRequest(long requestId, RefusalCode code, String message) {
    connection.send(new Refusal(requestId, code, 0, message));
  }

  void send(ClientMessage message) {
    connection.send(message);
  }

  void sendDelivery(long requestId, List<Entry> entries) {
    server.metrics().add(Metric.DELIVERED_ENTRIES_TOTAL, entries.size());
    connection.send(new Delivery(requestId, entries));
  }

  ConfirmedQueries getConfirmedQueries() {
    return server.confirmedQueries();
  }

  QueryScheduler getQueries() {
    return queries;
  }

  @Override
  public void onDrained() {
    queries.onDrained();
  }

  @Override
  public void onClose(boolean refused, String reason) {
    close();
  }

  private void close() {
    connection.close();
    queries.close();
    server.views().removeFollower(connection);
    subscriptionsById.values().forEach(subscriptions::remove);
    subscriptionsById.clear();
  }
}

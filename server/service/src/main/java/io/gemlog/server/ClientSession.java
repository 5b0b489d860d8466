package io.gemlog.server;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.ShardLineage;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.message.AdminMessage.InspectLog;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.AwaitTakeover;
import io.gemlog.protocol.message.ClientMessage.EraseData;
import io.gemlog.protocol.message.ClientMessage.FetchStatistics;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.ReadFeed;
import io.gemlog.protocol.message.ClientMessage.ReadSnapshot;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.RequireHistory;
import io.gemlog.protocol.message.ClientMessage.StatisticsResult;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.Unsubscribe;
import io.gemlog.protocol.message.ClientMessage.VerifyCursor;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PresenceMessage.SetPresence;
import io.gemlog.protocol.message.PresenceMessage.WatchPresence;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.RulesIndex;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.protocol.message.TenantMessage.FetchRules;
import io.gemlog.replication.Backup;
import io.gemlog.replication.Replicator;
import io.gemlog.replication.ServerMetrics;
import io.gemlog.replication.control.RecoveryArchiveClient;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One client connection: validates each request and routes it to the primary of its shard. */
final class ClientSession implements ConnectionHandler {
  /** A client that leaves this much unread is disconnected. */
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  private final ServerContext server;
  private final Connection connection;
  private final long clientId;
  private final ClusterView view;

  private final QueryScheduler queries;

  private final SessionSubscriptions subscriptions;
  private final SessionPresence presence;
  private final SessionChangeWatches changeWatches;

  private final WriteUsage writeUsage = new WriteUsage();
  private Runnable closeListener = () -> {};

  /** The last write to each shard that a tenant rule has refused, or null if there was none. */
  private @Nullable Map<Integer, Long> passedWriteIdsByShard;

  /** The client routes by a map with at least this many shards. */
  private int knownShardCount;

  /** The previous message, if it was one of these. The token may have denied its request. */
  private @Nullable RequireHistory historyRequirement;

  ClientSession(ServerContext server, Connection connection, long clientId) {
    this.server = server;
    this.connection = connection;
    this.clientId = clientId;
    this.view = server.views().getView();

    this.subscriptions = new SessionSubscriptions(server.shards(), this);
    this.presence = new SessionPresence(server.shards().presence, this, connection);
    this.changeWatches = new SessionChangeWatches(server.shards().subscriptionQuota, this);
    this.queries =
        new QueryScheduler(server.loop(), connection, server.readQuota(), server.runningReads());
    server.shards().oldClients.addIfOld(this);
  }

  @Override
  public void onMessage(Message message) {

    if (connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
      close();
      return;
    }
    presence.recordInput();
    switch (message) {
      case Write write -> onWrite(write);
      case Read read -> onRead(read);
      case ReadSnapshot read -> onReadSnapshot(read);
      case VerifyCursor verification -> onVerifyCursor(verification);
      case GrantCredit grant -> {
        subscriptions.addCredit(grant);
        presence.addCredit(grant);
      }
      case Subscribe subscribe -> onSubscribe(subscribe);
      case Unsubscribe unsubscribe -> {
        subscriptions.removeSubscription(unsubscribe.requestId());
        presence.removeWatch(unsubscribe.requestId());
        changeWatches.removeWatch(unsubscribe.requestId());
      }
      case WatchPresence watch -> onWatchPresence(watch);
      case SetPresence set -> presence.applyChanges(set);
      case ListLogs list -> onListLogs(list);
      case ReadFeed read -> onReadFeed(read);
      case RequireHistory requirement -> {
        historyRequirement = requirement;
        knownShardCount = Math.max(knownShardCount, requirement.rangeVersion());
      }

      case EraseData erase -> connection.send(server.erasures().advanceRequest(erase));
      case AwaitTakeover awaited -> expediteTakeover(awaited.shard());
      case FetchStatistics fetch ->
          connection.send(new StatisticsResult(fetch.requestId(), server.statistics().get()));
      case RulesIndex _ -> server.rules().addGateway(connection);
      case Ping _ ->
          connection.send(new Pong(view.getIndex(), server.shards().clock.getLatestMillis()));
      case FetchView fetch -> server.views().respondToFetch(connection, fetch);
      case InspectLog inspect ->
          LogInspector.start(server.shards(), inspect.name(), connection::send);
      case FetchRules _ -> connection.send(new ViewUpdate(view.getDeltaAfter(0)));
      case Goodbye _ -> close();
      default -> {
        closeWithReason("a data server does not accept " + message.getClass().getSimpleName());
      }
    }
    if (!(message instanceof RequireHistory)) {
      historyRequirement = null;
    }
  }

  /**
   * Returns whether the client has the same range and history for {@code shard}, or refuses. It
   * orders its writes and tracks a history for each shard, which another range would mix up.
   */
  private boolean checkRoute(long requestId, int shard) {
    if (!checkHistory(requestId, shard)) {
      return false;
    }
    ShardMap map = view.getShardMap();
    RequireHistory requirement = historyRequirement;
    boolean sameRange =
        shard >= map.getShardCount()
            || ((requirement != null && requirement.requestId() == requestId)
                ? requirement.rangeVersion() == map.getRangeVersion(shard)
                : knownShardCount >= map.getRangeVersion(shard));
    if (!sameRange) {
      redirectRequest(requestId);
    }
    return sameRange;
  }

  /** Returns whether {@code shard} has the history that the request requires, or refuses. */
  private boolean checkHistory(long requestId, int shard) {
    RequireHistory requirement = historyRequirement;
    if (requirement == null
        || requirement.requestId() != requestId
        || shard >= view.getShardCount()) {
      return true;
    }
    HistoryMark mark = requirement.mark();
    // Every repeated request of a failover has a requirement, and the view would decode the shard.
    ShardService service = server.shards().findService(shard);
    if (service != null && service.getLineage().containsMark(mark)) {
      return true;
    }
    ShardLineage lineage = server.shards().recoveryArchive.findLineage(shard, mark.branchId());
    if (lineage == null) {
      refuseRequest(requestId, RefusalCode.UNAVAILABLE, RecoveryArchiveClient.FETCHING_MESSAGE);
      return false;
    }
    if (lineage.containsMark(mark)) {
      return true;
    }
    if (lineage.predatesMark(mark)) {
      redirectRequest(requestId);
    } else {
      refuseRequest(
          requestId,
          RefusalCode.ROLLED_BACK,
          "the cluster was rolled back, or its controllers have lost the recovery history: shard=%d may lack %s, which this client has seen; create a new client"
              .formatted(shard, mark.getPosition()));
    }
    return false;
  }

  private void onWrite(Write write) {

    try {
      write.name().validate();
      write.condition().validate();
      write.operation().validate();
      write.order().validate();
      if (write.writeId() != null) {
        write.writeId().validate();
      }
      checkArgument(
          write.order().isEmpty() || write.operation() instanceof WriteOperation.Append,
          "only an append takes an order");

    } catch (IllegalArgumentException e) {
      refuseRequest(write.requestId(), RefusalCode.INVALID, String.valueOf(e.getMessage()));
      return;
    }
    ShardService shard = findShardOfLog(write.requestId(), write.name());
    if (shard != null) {
      shard.submitWrite(this, write);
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

  /** Returns whether a client may read {@code name}, or refuses. */
  private boolean checkName(long requestId, LogName name) {
    if (name.isSlot()) {
      refuseRequest(requestId, RefusalCode.INVALID, "log name contains a control character");
      return false;
    }
    return checkNameBytes(requestId, name.getBytes().length);
  }

  private void onReadSnapshot(ReadSnapshot read) {
    try {
      read.name().validate();
      read.id().validate();
    } catch (IllegalArgumentException e) {
      refuseRequest(read.requestId(), RefusalCode.INVALID, String.valueOf(e.getMessage()));
      return;
    }
    ShardService shard = findShardOfLog(read.requestId(), read.name());
    if (shard != null) {
      new SnapshotQuery(this, shard, read).submitQuery();
    }
  }

  private void onRead(Read read) {
    if (!checkName(read.requestId(), read.name())) {
      return;
    }
    ShardService shard = findShardOfLog(read.requestId(), read.name());
    if (shard != null) {
      new ReadQuery(this, shard, read).submitQuery();
    }
  }

  private void onVerifyCursor(VerifyCursor request) {
    if (!checkName(request.requestId(), request.name())) {
      return;
    }
    ShardService shard = findShardOfLog(request.requestId(), request.name());
    if (shard != null) {
      new CursorQuery(this, shard, request).submitQuery();
    }
  }

  private void onListLogs(ListLogs list) {
    int afterNameBytes = list.afterName() == null ? 0 : list.afterName().getBytes().length;
    int sortedAfterLength = list.sortedAfter() == null ? 0 : list.sortedAfter().length();
    int nameBytes = Math.max(list.prefix().length(), Math.max(afterNameBytes, sortedAfterLength));
    if (!checkNameBytes(list.requestId(), nameBytes)) {
      return;
    }
    ShardService shard = findShard(list.requestId(), list.shard());
    if (shard != null) {
      new ListQuery(this, shard, server.listings(), list).submitQuery();
    }
  }

  private void onReadFeed(ReadFeed read) {
    long requestId = read.requestId();
    try {
      FeedRequest.ofPrefix(read.prefix()).validate();
      read.position().validate();
    } catch (IllegalArgumentException e) {
      refuseRequest(requestId, RefusalCode.INVALID, String.valueOf(e.getMessage()));
      return;
    }
    int shardId = view.getShardMap().getShardOfHash(read.position().startHash());
    ShardService shard = findShard(requestId, shardId);
    if (shard != null
        && (read.mode() != ReadFeed.Mode.WATCH || changeWatches.tryAddWatch(requestId))) {
      long endHash = view.getShardMap().getRange(shardId).end();
      new ChangeQuery(this, shard, endHash, server.listings(), read).submitQuery();
    }
  }

  private void onSubscribe(Subscribe request) {
    long requestId = request.requestId();
    subscriptions.removeSubscription(requestId);
    if (!checkName(requestId, request.name())) {
      return;
    }
    try {
      checkArgument(
          request.fromEntryNumber() >= 1,
          "fromEntryNumber=%d is below 1",
          request.fromEntryNumber());
      request.condition().validate();
      checkArgument(
          request.source() == Subscribe.Source.PRIMARY
              || request.condition().equals(WriteCondition.NONE),
          "source=%s takes no condition",
          request.source());
    } catch (IllegalArgumentException e) {
      refuseRequest(requestId, RefusalCode.INVALID, String.valueOf(e.getMessage()));
      return;
    }
    if (request.source() == Subscribe.Source.BACKUP) {
      subscribeAtBackup(request, getShard(request.name()));
      return;
    }
    ShardService shard = findShardOfLog(requestId, request.name());
    if (shard != null) {
      shard.submitSubscription(this, request);
    }
  }

  private @Nullable Backup findBackup(int shard) {
    Replicator replicator = server.replicator().get();
    return replicator == null ? null : replicator.findBackup(shard);
  }

  private void expediteTakeover(int shard) {
    Backup backup = findBackup(shard);
    if (backup != null) {
      backup.expediteTakeover();
    }
  }

  private void subscribeAtBackup(Subscribe request, int shard) {
    Backup backup = findBackup(shard);
    if (backup == null || !backup.getStorage().tryLoadLogState(request.name())) {
      redirectRequest(request.requestId());
    } else if (checkRoute(request.requestId(), shard)) {
      Subscription subscription =
          subscriptions.addSubscription(server.shards().getBackupFeeds(backup), request);
      if (subscription != null) {
        subscription.start();
      }
    }
  }

  private void onWatchPresence(WatchPresence request) {
    int shard = getShard(request.name());
    if (checkNameBytes(request.requestId(), request.name().getBytes().length)
        && findShard(request.requestId(), shard) != null) {
      subscriptions.closeEarlierSession(); // Its delayed changes must not replace newer ones.
      presence.addWatch(request, shard);
    }
  }

  private int getShard(LogName name) {
    return view.getShardMap().getShard(name);
  }

  /** Like {@link #findShard}, and also refuses if the state of the log is unreadable. */
  private @Nullable ShardService findShardOfLog(long requestId, LogName name) {
    ShardService shard = findShard(requestId, getShard(name));
    if (shard == null || shard.getStorage().tryLoadLogState(name)) {
      return shard;
    }
    refuseRequest(requestId, RefusalCode.UNAVAILABLE, describeUnreadableState(name));
    return null;
  }

  static String describeUnreadableState(LogName name) {
    return "the disk fails to read the index page of log=" + name;
  }

  /** Returns the service of {@code shard} if this server is its primary, or refuses the request. */
  private @Nullable ShardService findShard(long requestId, int shard) {
    if (!checkRoute(requestId, shard)) {
      return null;
    }
    ShardService service = server.shards().findService(shard);
    if (service == null) {
      redirectRequest(requestId);
    }
    return service;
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

  void refuseWrite(Write write, RefusalCode code, String message) {
    server.metrics().add(Metric.OVERLOAD_REFUSALS_TOTAL, code == RefusalCode.OVERLOADED ? 1 : 0);
    long value = code == RefusalCode.NOT_PRIMARY ? view.getIndex() : 0;
    connection.send(new Refusal(write.requestId(), code, value, message));
  }

  /**
   * Refuses a write whose predecessors {@code shard} has processed. After the refusal of a tenant
   * rule its successors may follow, so that a client which several tenants share need not repeat
   * them.
   */
  void refuseInOrder(int shard, Refusal refusal) {
    if (!refusal.code().letsSuccessorsPass()) {
      connection.send(refusal);
      return;
    }
    server.metrics().add(Metric.TENANT_REFUSALS_TOTAL, refusal.code().isTenantRefusal() ? 1 : 0);
    if (passedWriteIdsByShard == null) {
      passedWriteIdsByShard = new HashMap<>();
    }
    passedWriteIdsByShard.merge(shard, refusal.requestId(), Math::max);
    connection.send(
        getProtocolVersion() >= 3
            ? refusal
            : new Refusal(refusal.requestId(), RefusalCode.STORAGE_FULL, 0, refusal.message()));
  }

  /** Returns the last write to {@code shard} that its successors may pass, or 0. */
  long getPassedWriteId(int shard) {
    return passedWriteIdsByShard == null ? 0 : passedWriteIdsByShard.getOrDefault(shard, 0L);
  }

  void setCloseListener(Runnable listener) {
    closeListener = listener;
  }

  long getClientId() {
    return clientId;
  }

  WriteUsage getWriteUsage() {
    return writeUsage;
  }

  int getProtocolVersion() {
    return connection.getVersion();
  }

  void refuseRequest(long requestId, RefusalCode code, String message) {
    connection.send(new Refusal(requestId, code, 0, message));
  }

  void send(ClientMessage message) {
    connection.send(message);
  }

  /** Sends a {@code delivery} of {@code entryCount} entries, counted over its subscriptions. */
  void sendDelivery(ClientMessage delivery, long entryCount) {
    server.metrics().add(Metric.DELIVERED_ENTRIES_TOTAL, entryCount);
    connection.sendBatched(delivery);
  }

  ServerMetrics getMetrics() {
    return server.metrics();
  }

  SessionSubscriptions getSubscriptions() {
    return subscriptions;
  }

  SessionChangeWatches getChangeWatches() {
    return changeWatches;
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

  void closeWithReason(String reason) {
    connection.send(new Goodbye(reason));
    close();
  }

  private void close() {
    server.shards().oldClients.removeSession(this);
    connection.close();
    queries.close();
    server.views().removeFollower(connection);
    server.rules().removeGateway(connection);
    subscriptions.close();
    presence.close();
    changeWatches.close();
    closeListener.run();
  }
}

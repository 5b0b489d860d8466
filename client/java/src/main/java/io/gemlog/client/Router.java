package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ClientMessage.AwaitTakeover;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps every incomplete request in the queue of its shard, as the view changes. */
final class Router {
  /** Servers take over this many shards at once. */
  private static final int MAX_UNANNOUNCED_SHARDS = 1024;

  /** Pairs the routes with their map, so that any thread reads both at once. */
  private static final class RouteTable {
    final ShardMap map;
    final @Nullable ShardRoute[] routesByShard;

    RouteTable(ShardMap map) {
      this.map = map;
      this.routesByShard = new ShardRoute[map.getShardCount()];
    }
  }

  private final ConnectionPool pool;
  private final ClusterView view;
  private final RequestTable table;
  private final boolean mayHaveForeignCursors;

  /** The requests that wait for the first view. */
  private final RequestList<Request> unrouted = new RequestList<>();

  /** Each of these routes queries of its own. */
  private final RequestList<FeedReader> feedReaders = new RequestList<>();

  /** The routes of the shards that the client has used, by shard and as a list. */
  private volatile RouteTable routeTable = new RouteTable(ShardMap.EMPTY);

  private final List<ShardRoute> routes = new ArrayList<>();

  /** That of the view. Any thread may read it. */
  volatile long bootstrapId;

  /** That of the view. Any thread may read it. */
  volatile boolean awaitsCursorReset;

  Router(ConnectionPool pool, ClusterView view, RequestTable table, boolean mayHaveForeignCursors) {
    this.mayHaveForeignCursors = mayHaveForeignCursors;
    this.pool = pool;
    this.view = view;
    this.table = table;
  }

  ShardConfiguration getConfiguration(int shard) {
    return view.getShard(shard);
  }

  int getShardCount() {
    return getShardMap().getShardCount();
  }

  List<ShardHistory> listShardHistories() {
    List<ShardHistory> histories = new ArrayList<>();
    for (int shard = 0; shard < getShardCount(); shard++) {
      histories.add(
          new ShardHistory(
              openRoute(shard).history.getMark(), view.getShard(shard).recoveries().lineage()));
    }
    return histories;
  }

  ShardMap getShardMap() {
    return routeTable.map;
  }

  /**
   * Returns why a write or read is rejected, which is {@code bufferExcess} if that is present. Any
   * thread may call this. Without an overload, it reads nothing that the loop writes.
   */
  @Nullable RejectedException findRejection(
      Request request, @Nullable RejectedException bufferExcess) {
    if (bufferExcess == null && pool.sheddingCount.get() == 0) {
      return null;
    }
    RouteTable known = routeTable;
    ShardRoute route =
        known.map.getShardCount() > 0
                && (request instanceof WriteRequest || request instanceof ReadQuery)
            ? known.routesByShard[request.getShard(known.map)]
            : null;
    return route == null ? bufferExcess : route.getTimedQueue(request).findRejection(bufferExcess);
  }

  void routeRequest(Request request) {
    if (getShardCount() == 0) {
      unrouted.addLast(request);
      return;
    }
    if (awaitsCursorReset && mayHaveForeignCursors) {
      request.abort(
          Reason.HISTORY_CHANGED,
          "the client sets no clusterId, and " + ClusterMetadata.CURSOR_RESET_ADVICE);
      return;
    }
    if (request instanceof FeedReader reader) {
      feedReaders.addLast(reader);
      reader.startReading();
      return;
    }
    int shard = request.getShard(getShardMap());
    ShardRoute route = openRoute(shard);
    route.addRequest(request);
    if (route.getPrimary().hasFailed()) {
      announceWaitingRequests(shard, route);
    }
  }

  /** A server with thousands of shards takes over first those for which requests wait. */
  private void announceWaitingRequests(int shard, ShardRoute route) {
    if (getShardCount() > MAX_UNANNOUNCED_SHARDS && route.tryAnnounceWait()) {
      ShardConfiguration configuration = view.getShard(shard);
      if (!configuration.getBackups().isEmpty()) {
        pool.getConnection(view, configuration.selectSuccessor()).send(new AwaitTakeover(shard));
      }
    }
  }

  private ShardRoute openRoute(int shard) {
    ShardRoute route = routeTable.routesByShard[shard];
    if (route == null) {
      ShardConfiguration configuration = view.getShard(shard);
      route =
          new ShardRoute(
              pool,
              table,
              shard,
              getPrimary(configuration),
              configuration.epoch(),
              getShardMap().getRangeVersion(shard));
      routeTable.routesByShard[shard] = route;
      routes.add(route);
    }
    return route;
  }

  private ServerConnection getPrimary(ShardConfiguration configuration) {
    return pool.getConnection(view, configuration.getPrimary());
  }

  /** Acts on a delta that has just been applied to the view. */
  void handleViewChange(ClusterDelta delta) {
    awaitsCursorReset = view.getMetadata().awaitsCursorReset();
    bootstrapId = view.getMetadata().bootstrapId();

    if (!view.getShardMap().equals(getShardMap())) {
      followShardMap(view.getShardMap());
      unrouted.forEach(
          request -> {
            unrouted.remove(request);
            routeRequest(request);
          });
    }
    for (ShardConfiguration configuration : delta.shards()) {
      ShardRoute route = routeTable.routesByShard[configuration.shard()];
      // Most shards of a failed server only lose a backup, and the requests of the others are
      // waiting.
      if (route != null
          && !(configuration.lacksCopies() && route.isSettledIn(configuration.epoch()))) {
        updateRoute(route, configuration);
      }
    }
  }

  /** Replaces the route of each shard whose range has changed. */
  private void followShardMap(ShardMap map) {
    RouteTable previous = routeTable;
    RouteTable next = new RouteTable(map);
    List<Integer> splitShards = new ArrayList<>();
    routes.clear();
    for (int shard = 0; shard < previous.routesByShard.length; shard++) {
      ShardRoute route = previous.routesByShard[shard];
      if (route == null) {
        continue;
      }
      if (shard < map.getShardCount()
          && map.getRangeVersion(shard) == previous.map.getRangeVersion(shard)
          && map.getRange(shard).equals(previous.map.getRange(shard))) {
        next.routesByShard[shard] = route;
        routes.add(route);
      } else {
        splitShards.add(shard);
      }
    }
    routeTable = next;
    for (int shard : splitShards) {
      requireNonNull(previous.routesByShard[shard])
          .moveRequests(
              map.listShardsIn(previous.map.getRange(shard)).stream().map(this::openRoute).toList(),
              request -> openRoute(request.getShard(map)));
    }
  }

  private void updateRoute(ShardRoute route, ShardConfiguration configuration) {
    ServerConnection primary = getPrimary(configuration);
    if (configuration.lacksCopies() && !primary.equals(route.getPrimary())) {
      // The client may be following the view of that server, which has probably failed.
      route.getPrimary().sendPing();
    }
    route.history.followLineage(configuration.recoveries().lineage());
    route.updatePrimary(primary, configuration.epoch());
    route.leaveBackupIf(
        backup ->
            configuration.members().stream()
                .noneMatch(member -> backup.equals(pool.getConnection(view, member))));
    connectToNewestMember(configuration);
  }

  /** A server that has joined gets primaries next, and its clients would all connect at once. */
  private void connectToNewestMember(ShardConfiguration configuration) {
    List<Member> members = configuration.members();
    if (!configuration.lacksCopies()) {
      ServerConnection connection = pool.getConnection(view, members.get(members.size() - 1));
      if (connection.getSocket() == null && !connection.isInDoubt()) {
        // After its outage, the connection would pass through a server that carries its load.
        connection.resetBackoff();
      }
      connection.requestOpen();
    }
  }

  void handleReady(ServerConnection connection) {
    forEachQueue(connection, RequestQueue::sendWaitingRequests);
  }

  void handleLoss(ServerConnection connection) {
    forEachRoute(connection, (route, shard) -> route.leaveBackupIf(connection::equals));
    forEachQueue(
        connection,
        queue -> {
          queue.abandonAttempts();
          if (connection.isIncompatible()) {
            String message = connection.describeWaitReason();
            queue.forEachRequest(
                request -> request.abort(connection.getRejectionReason(), message));
          }
          queue.sendWaitingRequests();
        });
    if (connection.hasFailed() && getShardCount() > MAX_UNANNOUNCED_SHARDS) {
      forEachRoute(
          connection,
          (route, shard) -> {
            if (connection.equals(route.getPrimary())) {
              announceWaitingRequests(shard, route);
            }
          });
    }
  }

  private void forEachQueue(ServerConnection connection, Consumer<RequestQueue> action) {
    forEachRoute(connection, (route, shard) -> route.forEachQueue(connection, action));
  }

  /** Visits the routes that may use {@code connection}, of which a large cluster has few. */
  private void forEachRoute(ServerConnection connection, ObjIntConsumer<ShardRoute> action) {
    BitSet shards = connection.routedShards;
    for (int shard = shards.nextSetBit(0);
        shard >= 0 && shard < getShardCount();
        shard = shards.nextSetBit(shard + 1)) {
      ShardRoute route = routeTable.routesByShard[shard];
      if (route != null) {
        action.accept(route, shard);
      }
    }
  }

  /** Visits the incomplete writes to {@code name} that have been routed. */
  void forEachWrite(LogName name, Consumer<WriteRequest> action) {
    Consumer<Request> filter =
        request -> {
          if (request instanceof WriteRequest write && write.getName().equals(name)) {
            action.accept(write);
          }
        };
    unrouted.forEach(filter);
    ShardRoute route =
        getShardCount() == 0 ? null : routeTable.routesByShard[getShardMap().getShard(name)];
    if (route != null) {
      route.forEachWrite(filter);
    }
  }

  /** Visits the lists that may hold a request with a deadline. */
  void forEachTimedList(Consumer<RequestList<?>> action) {
    action.accept(unrouted);
    routes.forEach(route -> route.forEachTimedList(action));
  }

  void abortRequests(Reason reason, String message) {
    Consumer<Request> abort = request -> request.abort(reason, message);
    unrouted.forEach(abort);
    feedReaders.forEach(abort);
    routes.forEach(route -> route.forEachRequest(abort));
  }
}

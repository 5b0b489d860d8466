package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps every incomplete request in the queue of its shard, as the view changes. */
final class Router {
  private final ConnectionPool pool;
  private final ClusterView view;
  private final RequestTable table;

  /** The requests that wait for the first view. */
  private final RequestList<Request> unrouted = new RequestList<>();

  /** The routes of the shards that the client has used, by shard and as a list. */
  private @Nullable ShardRoute[] routesByShard = new ShardRoute[0];

  private final List<ShardRoute> routes = new ArrayList<>();

  Router(ConnectionPool pool, ClusterView view, RequestTable table) {
    this.pool = pool;
    this.view = view;
    this.table = table;
  }

  int getShardCount() {
    return routesByShard.length;
  }

  void routeRequest(Request request) {
    if (getShardCount() == 0) {
      unrouted.addLast(request);
      return;
    }
    int shard = request.getShard(getShardCount());
    ShardRoute route = routesByShard[shard];
    if (route == null) {
      ShardConfiguration configuration = view.getShard(shard);
      route = new ShardRoute(pool.loop, table, getPrimary(configuration), configuration.epoch());
      routesByShard[shard] = route;
      routes.add(route);
    }
    route.addRequest(request);
  }

  private ServerConnection getPrimary(ShardConfiguration configuration) {
    return pool.getConnection(view, configuration.getPrimary());
  }

  /** Acts on a delta that has just been applied to the view. */
  void handleViewChange(ClusterDelta delta) {
    if (getShardCount() == 0 && view.getShardCount() > 0) {
      routesByShard = new ShardRoute[view.getShardCount()];
      unrouted.forEach(
          request -> {
            unrouted.remove(request);
            routeRequest(request);
          });
    }
    for (ShardConfiguration configuration : delta.shards()) {
      ShardRoute route = routesByShard[configuration.shard()];
      if (route != null) {
        route.updatePrimary(getPrimary(configuration), configuration.epoch());
        route.getQueues().forEach(RequestQueue::retryNow);
        connectToNewestMember(configuration);
      }
    }
  }

  /** A server that has joined gets primaries next, and its clients would all connect at once. */
  private void connectToNewestMember(ShardConfiguration configuration) {
    List<Member> members = configuration.members();
    if (!configuration.lacksCopies()) {
      pool.getConnection(view, members.get(members.size() - 1)).requestOpen();
    }
  }

  void handleReady(ServerConnection connection) {
    forEachQueue(connection, RequestQueue::sendWaitingRequests);
  }

  void handleLoss(ServerConnection connection) {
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
  }

  private void forEachQueue(ServerConnection primary, Consumer<RequestQueue> action) {
    for (ShardRoute route : routes) {
      if (primary.equals(route.getPrimary())) {
        route.getQueues().forEach(action);
      }
    }
  }

  /** Visits at least the requests that have a deadline. The action may abort its argument. */
  void forEachTimedRequest(Consumer<Request> action) {
    unrouted.forEach(action);
    routes.forEach(route -> route.forEachTimedRequest(action));
  }

  void abortRequests(Reason reason, String message) {
    Consumer<Request> abort = request -> request.abort(reason, message);
    unrouted.forEach(abort);
    routes.forEach(route -> route.forEachRequest(abort));
  }
}

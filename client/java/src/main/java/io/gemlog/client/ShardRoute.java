package io.gemlog.client;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** The request queues of one shard, and the primary that they send to. Owned by the loop. */
final class ShardRoute {
  final ObservedHistory history;
  private final WriteQueue writes;
  private final QueryQueue reads;
  private final QueryQueue subscriptions;

  /** The subscriptions that the primary has passed to a backup. They return after any failure. */
  private final QueryQueue backupSubscriptions;

  private final ConnectionPool pool;
  private final int shard;
  private final List<RequestQueue> queues;
  private long epoch;
  private long announcedEpoch;

  ShardRoute(
      ConnectionPool pool,
      RequestTable table,
      int shard,
      ServerConnection primary,
      long epoch,
      int rangeVersion) {
    EventLoop loop = pool.loop;
    this.history = new ObservedHistory(rangeVersion, epoch);
    this.pool = pool;
    this.shard = shard;
    primary.routedShards.set(shard);
    this.writes = new WriteQueue(loop, table, primary);
    this.reads = new QueryQueue(loop, table, primary, this::moveSubscription);
    this.subscriptions = new QueryQueue(loop, table, primary, this::moveSubscription);
    this.backupSubscriptions = new QueryQueue(loop, table, primary, this::moveSubscription);
    this.queues = List.of(writes, reads, subscriptions);
    this.epoch = epoch;
  }

  void addRequest(Request request) {
    request.history = history;
    if (request instanceof WriteRequest write) {
      writes.addWrite(write);
    } else {
      (request.hasDeadline() ? reads : subscriptions).addQuery((Query) request);
    }
  }

  /**
   * Ends this route, and moves each request to the one that {@code routeOf} returns. They repeat
   * their attempts as after a change of the primary.
   *
   * @param successors the routes that now have this one's names
   */
  void moveRequests(List<ShardRoute> successors, Function<Request, ShardRoute> routeOf) {
    List<WriteRequest> movedWrites = writes.releaseWrites();
    for (ShardRoute successor : successors) {
      successor.history.inheritMark(history);
      successor.writes.inheritMinCreatedMillis(writes);
    }
    for (WriteRequest write : movedWrites) {
      ShardRoute route = routeOf.apply(write);
      write.history = route.history;
      route.writes.adoptWrite(write);
    }
    backupSubscriptions.forEachRequest(
        request -> ((Subscription) request).source = Subscribe.Source.PRIMARY);
    for (QueryQueue queue : List.of(reads, subscriptions, backupSubscriptions)) {
      queue.forEachRequest(
          query -> {
            ShardRoute route = routeOf.apply(query);
            query.withdraw();
            query.history = route.history;
            (query.hasDeadline() ? route.reads : route.subscriptions).adoptQuery((Query) query);
          });
    }
    successors.forEach(route -> route.queues.forEach(RequestQueue::sendWaitingRequests));
  }

  /** Returns true if a write or a read waits, but only once in each epoch. */
  boolean tryAnnounceWait() {
    if (announcedEpoch == epoch || !(writes.hasTimedRequests() || reads.hasTimedRequests())) {
      return false;
    }
    announcedEpoch = epoch;
    return true;
  }

  RequestQueue getTimedQueue(Request request) {
    return request instanceof WriteRequest ? writes : reads;
  }

  private void moveSubscription(Subscription subscription, Refusal refusal) {
    Member backup =
        subscription.source == Subscribe.Source.ANY
            ? pool.view
                .getShard(subscription.getShard(pool.view.getShardMap()))
                .findMember((int) refusal.value())
            : null;
    if (backup == null) {
      returnToPrimary(subscription);
      return;
    }
    ServerConnection connection = pool.getConnection(pool.view, backup);
    if (!connection.equals(backupSubscriptions.getPrimary())) {
      connection.routedShards.set(shard);
      backupSubscriptions.changePrimary(connection);
    }
    subscription.withdraw();
    subscription.source = Subscribe.Source.BACKUP;
    backupSubscriptions.addQuery(subscription);
  }

  private void returnToPrimary(Request request) {
    Subscription subscription = (Subscription) request;
    subscription.withdraw();
    subscription.source = Subscribe.Source.PRIMARY;
    subscriptions.addQuery(subscription);
  }

  /**
   * Returns the subscriptions of a backup to the primary, if {@code isUnusable} holds for that
   * backup.
   */
  void leaveBackupIf(Predicate<ServerConnection> isUnusable) {
    if (!backupSubscriptions.isEmpty() && isUnusable.test(backupSubscriptions.getPrimary())) {
      backupSubscriptions.forEachRequest(this::returnToPrimary);
    }
  }

  ServerConnection getPrimary() {
    return writes.getPrimary();
  }

  List<RequestQueue> getQueues() {
    return queues;
  }

  /** Returns whether a new configuration with {@code newEpoch} can affect no request. */
  boolean isSettledIn(long newEpoch) {
    return newEpoch == epoch
        && backupSubscriptions.isEmpty()
        && !writes.isBackingOff()
        && !reads.isBackingOff()
        && !subscriptions.isBackingOff();
  }

  /**
   * Moves the requests to {@code primary}, or ends their backoff if they are there in that epoch.
   */
  void updatePrimary(ServerConnection primary, long newEpoch) {
    if (newEpoch == epoch && primary.equals(getPrimary())) {
      queues.forEach(RequestQueue::retryNow);
      return;
    }
    epoch = newEpoch;
    primary.routedShards.set(shard);
    primary.resetBackoff();
    for (RequestQueue queue : queues) {
      queue.changePrimary(primary);
    }
  }

  /** Visits the queues that send to {@code connection}. */
  void forEachQueue(ServerConnection connection, Consumer<RequestQueue> action) {
    if (connection.equals(getPrimary())) {
      queues.forEach(action);
    }
    if (connection.equals(backupSubscriptions.getPrimary())) {
      action.accept(backupSubscriptions);
    }
  }

  void forEachTimedList(Consumer<RequestList<?>> action) {
    writes.forEachList(action);
    reads.forEachList(action);
  }

  void forEachWrite(Consumer<Request> action) {
    writes.forEachRequest(action);
  }

  void forEachRequest(Consumer<Request> action) {
    queues.forEach(queue -> queue.forEachRequest(action));
    backupSubscriptions.forEachRequest(action);
  }
}

package io.gemlog.client;

import io.gemlog.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/** The request queues of one shard, and the primary that they send to. Owned by the loop. */
final class ShardRoute {
  private final WriteQueue writes;
  private final QueryQueue reads;
  private final QueryQueue subscriptions;
  private final List<RequestQueue> queues;
  private long epoch;

  ShardRoute(EventLoop loop, RequestTable table, ServerConnection primary, long epoch) {
    this.writes = new WriteQueue(loop, table, primary);
    this.reads = new QueryQueue(loop, table, primary);
    this.subscriptions = new QueryQueue(loop, table, primary);
    this.queues = List.of(writes, reads, subscriptions);
    this.epoch = epoch;
  }

  void addRequest(Request request) {
    if (request instanceof WriteRequest write) {
      writes.addWrite(write);
    } else {
      (request.hasDeadline() ? reads : subscriptions).addQuery((Query) request);
    }
  }

  ServerConnection getPrimary() {
    return writes.getPrimary();
  }

  List<RequestQueue> getQueues() {
    return queues;
  }

  /** Moves the requests to {@code primary}, unless they are there in that epoch already. */
  void updatePrimary(ServerConnection primary, long newEpoch) {
    if (newEpoch != epoch || !primary.equals(getPrimary())) {
      epoch = newEpoch;
      primary.resetBackoff();
      queues.forEach(queue -> queue.changePrimary(primary));
    }
  }

  void forEachTimedRequest(Consumer<Request> action) {
    writes.forEachRequest(action);
    reads.forEachRequest(action);
  }

  void forEachRequest(Consumer<Request> action) {
    forEachTimedRequest(action);
    subscriptions.forEachRequest(action);
  }
}

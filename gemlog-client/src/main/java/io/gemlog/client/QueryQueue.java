package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Unsubscribe;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.runtime.EventLoop;
import java.util.function.Consumer;

/** The reads, or the subscriptions, of one shard. A refused query delays no other. */
final class QueryQueue extends RequestQueue {
  private final RequestList<Query> sent = new RequestList<>();
  private final RequestList<Query> waiting = new RequestList<>();
  private final OverloadGuard guard;
  private long lastArrivalNumber;
  private int queryCount;

  QueryQueue(EventLoop loop, RequestTable table, ServerConnection primary) {
    super(loop, table, primary);
    this.guard = new OverloadGuard(loop::getNanoTime);
  }

  void addQuery(Query query) {
    query.arrivalNumber = ++lastArrivalNumber;
    String rejection =
        query.hasDeadline()
            ? guard.checkRequest(query.arrivalNumber, queryCount + 1, query.deadlineNanos)
            : null;
    if (rejection == null) {
      query.queue = this;
      queryCount++;
      startAttempt(query);
    } else {
      query.abort(RejectedException.Reason.BUFFER_FULL, rejection);
    }
  }

  private void startAttempt(Query query) {
    ServerConnection primary = getPrimary();
    if (primary.requestOpen()) {
      primary.writeScheduler.onQueryStarting();
      sent.addLast(query);
      table.assignId(query);
      primary.startAttempt(query, query.createAttempt());
    } else {
      waiting.addLast(query);
    }
  }

  void repeatQuery(Query query) {
    unlinkQuery(query);
    startAttempt(query);
  }

  @Override
  void sendWaitingRequests() {
    if (!waiting.isEmpty() && getPrimary().requestOpen()) {
      waiting.forEach(this::repeatQuery);
    }
  }

  @Override
  void handleResult(Request request, ClientMessage result) {
    if (waiting.isEmpty()) {
      recordSuccess();
    }
    Query query = (Query) request;
    query.handleResult(result);
    if (query.queue == null && query.hasDeadline()) {
      guard.recordCompletion(query.arrivalNumber, queryCount + 1);
    }
  }

  @Override
  void handleRefusal(Request request, Refusal refusal) {
    endAttempt(request);
    postponeQuery((Query) request);
    if (refusal.code() == RefusalCode.TRIMMED && request instanceof Subscription subscription) {
      subscription.handleTrim(refusal.value());
    } else if (refusal.code() == RefusalCode.CONDITION_FAILED
        && request instanceof Subscription subscription) {
      subscription.handleConflict(refusal.message(), refusal.value());
    } else if (refusal.code() == RefusalCode.OVERLOADED && request instanceof Subscription) {
      // A subscription has no timeout, so its retries would hide the limit from the subscriber.
      request.abort(RejectedException.Reason.BUFFER_FULL, refusal.message());
    } else if (!abortIfFinal(request, refusal)) {
      scheduleRetry();
    }
  }

  @Override
  void abandonAttempts() {
    sent.forEach(this::postponeQuery);
  }

  private void postponeQuery(Query query) {
    unlinkQuery(query);
    waiting.addLast(query);
  }

  @Override
  void removeRequest(Request request) {
    queryCount--;
    unlinkQuery(request);
  }

  private void unlinkQuery(Request request) {
    if (request instanceof Subscription && request.connection != null) {
      request.connection.send(new Unsubscribe(request.id));
    }
    endAttempt(request);
    requireNonNull(request.list).remove(request);
  }

  private void endAttempt(Request request) {
    if (request.connection != null) {
      request.connection.endAttempt(request);
      table.removeRequest(request);
    }
  }

  @Override
  void forEachRequest(Consumer<Request> action) {
    sent.forEach(action);
    waiting.forEach(action);
  }
}

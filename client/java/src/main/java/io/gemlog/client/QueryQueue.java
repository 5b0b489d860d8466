package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.Unsubscribe;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FairTask;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The reads, or the subscriptions, of one shard. A refused query delays no other. */
final class QueryQueue extends RequestQueue {
  private final RequestList<Query> sent = new RequestList<>();
  private final RequestList<Query> waiting = new RequestList<>();
  private final FairTask resendTask;
  private final BiConsumer<Subscription, Refusal> mover;

  /** {@code mover} gets each subscription that a refusal sends to or from a backup. */
  QueryQueue(
      EventLoop loop,
      RequestTable table,
      ServerConnection primary,
      BiConsumer<Subscription, Refusal> mover) {
    super(loop, table, primary);
    this.mover = mover;
    this.resendTask =
        new FairTask(loop) {
          @Override
          protected boolean runStep() {
            return tryRepeatFirst();
          }
        };
  }

  boolean isEmpty() {
    return sent.isEmpty() && waiting.isEmpty();
  }

  void addQuery(Query query) {
    query.queue = this;
    countRequest(query, 1);
    startAttempt(query);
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

  /** Sends in steps, so that the subscriptions of a failed primary do not delay its writes. */
  @Override
  void sendWaitingRequests() {
    if (!waiting.isEmpty() && getPrimary().requestOpen()) {
      resendTask.requestSteps();
    }
  }

  private boolean tryRepeatFirst() {
    Query first = waiting.getFirst();
    if (first == null || !getPrimary().isReady() || isBackingOff()) {
      return false;
    }
    repeatQuery(first);
    return true;
  }

  @Override
  void handleResult(Request request, ClientMessage result) {
    if (hasFailedSinceSuccess() && waiting.isEmpty()) {
      recordSuccess();
    }
    Query query = (Query) request;
    query.handleResult(result);
    if (query.queue == null && query.hasDeadline()) {
      recordResult(query);
    }
  }

  @Override
  void handleRefusal(Request request, Refusal refusal) {
    endAttempt(request);
    postponeQuery((Query) request);
    if (request instanceof Subscription subscription
        && (subscription.source == Subscribe.Source.BACKUP
            || refusal.code() == RefusalCode.USE_BACKUP)) {
      mover.accept(subscription, refusal);
    } else if (refusal.code() == RefusalCode.TRIMMED) {
      ((Query) request).handleRemoval(new TrimmedException(refusal.message(), refusal.value()));
    } else if (refusal.code() == RefusalCode.DELETED) {
      ((Query) request).handleRemoval(new DeletedException(refusal.message(), refusal.value()));
    } else if (refusal.code() == RefusalCode.CONDITION_FAILED
        && request instanceof Subscription subscription) {
      subscription.handleConflict(refusal.message(), refusal.value());
    } else if (refusal.code() == RefusalCode.OVERLOADED && !request.hasDeadline()) {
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
    countRequest(request, -1);
    unlinkQuery(request);
  }

  private void unlinkQuery(Request request) {
    if (!request.hasDeadline() && request.connection != null) {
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
  void forEachList(Consumer<RequestList<?>> action) {
    action.accept(sent);
    action.accept(waiting);
  }
}

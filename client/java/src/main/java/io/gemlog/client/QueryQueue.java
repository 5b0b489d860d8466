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
  private RequestList<Query> sent = new RequestList<>();

  /**
   * The attempts to repeat, which end in steps so that they delay no write. Until then, a result
   * counts as if the news of the change had come later.
   */
  private RequestList<Query> abandoned = new RequestList<>();

  private final RequestList<Query> waiting = new RequestList<>();

  /** The waiting subscriptions whose logs have had no recent entry. */
  private final RequestList<Query> idle = new RequestList<>();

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
            return runResendStep();
          }
        };
  }

  boolean isEmpty() {
    return sent.isEmpty() && !hasWaitingQueries();
  }

  private boolean hasWaitingQueries() {
    return !(abandoned.isEmpty() && waiting.isEmpty() && idle.isEmpty());
  }

  void addQuery(Query query) {
    query.queue = this;
    countRequest(query, 1);
    startAttempt(query);
  }

  /** Adds a query of a split shard. {@link #sendWaitingRequests} repeats it in its turn. */
  void adoptQuery(Query query) {
    query.queue = this;
    countRequest(query, 1);
    (query.isIdleAt(getPrimary().estimateClockMillis()) ? idle : waiting).addLast(query);
  }

  private void startAttempt(Query query) {
    ServerConnection primary = getPrimary();
    if (primary.requestOpen()) {
      primary.writeScheduler.onQueryStarting();
      sent.addLast(query);
      table.assignId(query);
      query.admittedAttemptCount++;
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
    if (hasWaitingQueries() && getPrimary().requestOpen()) {
      resendTask.requestSteps();
    }
  }

  private boolean runResendStep() {
    Query first = abandoned.getFirst();
    if (first != null) {
      unlinkQuery(first);
      (first.isIdleAt(getPrimary().estimateClockMillis()) ? idle : waiting).addLast(first);
      return true;
    }
    first = waiting.getFirst();
    if (first != null && first.hasDeadline()) {
      return tryRepeatFirst(/* includesIdle= */ false);
    }
    if (hasWaitingQueries()) {
      getPrimary().subscriptionScheduler.addQueue(this);
    }
    return false;
  }

  /** Returns whether a waiting query could be sent. */
  boolean tryRepeatFirst(boolean includesIdle) {
    Query first = (includesIdle && waiting.isEmpty() ? idle : waiting).getFirst();
    if (first == null || !getPrimary().isReady() || isBackingOff()) {
      return false;
    }
    repeatQuery(first);
    return true;
  }

  @Override
  void handleResult(Request request, ClientMessage result) {
    if (hasFailedSinceSuccess() && !hasWaitingQueries()) {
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
    Query query = (Query) request;
    endAttempt(request);
    if (refusal.code() == RefusalCode.OVERLOADED || refusal.code() == RefusalCode.USE_BACKUP) {
      query.admittedAttemptCount--;
    }
    if (abandoned.equals(request.list)) {
      return;
    }
    postponeQuery(query);
    if (request instanceof Subscription subscription
        && (subscription.source == Subscribe.Source.BACKUP
            || refusal.code() == RefusalCode.USE_BACKUP)) {
      mover.accept(subscription, refusal);
    } else if (refusal.code() == RefusalCode.TRIMMED) {
      query.handleRemoval(new TrimmedException(refusal.message(), refusal.value()));
    } else if (refusal.code() == RefusalCode.DELETED) {
      query.handleRemoval(new DeletedException(refusal.message(), refusal.value()));
    } else if (refusal.code() == RefusalCode.CONDITION_FAILED
        && request instanceof Subscription subscription) {
      subscription.handleConflict(refusal.message(), refusal.value());
    } else if (refusal.code() == RefusalCode.OVERLOADED
        && !request.hasDeadline()
        && !query.mayHaveRun()) {
      // A new subscription has no timeout, so its retries would hide the limit from the subscriber.
      // One that resumes waits for capacity, as it waits for a primary.
      request.abort(RejectedException.Reason.BUFFER_FULL, refusal.message());
    } else if (!abortIfFinal(request, refusal)) {
      scheduleRetry();
    }
  }

  @Override
  void abandonAttempts() {
    if (!sent.isEmpty()) {
      abandoned.forEach(this::postponeQuery);
      RequestList<Query> empty = abandoned;
      abandoned = sent;
      sent = empty;
      resendTask.requestSteps();
    }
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
    action.accept(abandoned);
    action.accept(waiting);
    action.accept(idle);
  }
}

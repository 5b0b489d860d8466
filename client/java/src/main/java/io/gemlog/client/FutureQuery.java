package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import java.util.concurrent.CompletableFuture;

/** A query that ends with one result or one failure, and then frees its share of the limits. */
abstract sealed class FutureQuery<T> extends Query
    permits CursorQuery, ReadQuery, NamePageQuery, SnapshotQuery {
  final CompletableFuture<T> future;

  private final Inbox inbox;

  FutureQuery(Inbox inbox, long deadlineNanos) {
    super(deadlineNanos);
    this.inbox = inbox;
    this.future = new ClientFuture<>(inbox);
  }

  @Override
  final long prefetchState() {
    return super.prefetchState()
        + (list == null || list.isEmpty() ? 0 : 1)
        + future.getNumberOfDependents();
  }

  final void complete(T result) {
    release();
    future.complete(result);
  }

  @Override
  final void abort(Reason reason, String message) {
    fail(new RejectedException(reason, message));
  }

  final void fail(GemlogException failure) {
    release();
    reportFailure(failure);
  }

  @Override
  final void reportFailure(GemlogException failure) {
    future.completeExceptionally(failure);
  }

  private void release() {
    withdraw();
    inbox.releaseRequest(this);
  }
}

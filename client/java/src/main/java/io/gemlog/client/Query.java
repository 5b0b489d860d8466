package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.Message;

/** A request that changes nothing, and so may be repeated freely, each time under a new id. */
abstract sealed class Query extends Request
    permits FeedQuery, FutureQuery, Listing.ShardQuery, PresenceQuery, Subscription {

  /**
   * The attempts that a server may have admitted. It sends no confirmation, so only a refusal at
   * its admission excludes one. Maintained by {@link QueryQueue}.
   */
  int admittedAttemptCount;

  Query(long deadlineNanos) {
    super(deadlineNanos);
  }

  /** Returns the message of the attempt with the current {@link #id}. */
  abstract Message createAttempt();

  abstract void handleResult(ClientMessage result);

  /** Returns whether others should be repeated first, because no result is likely to be due. */
  boolean isIdleAt(long clockMillis) {
    return false;
  }

  /** Returns whether the caller may have relied on this query before its latest refusal. */
  boolean mayHaveRun() {
    return admittedAttemptCount > 0;
  }

  /** Ends a query whose next entry a trim or delete has removed. */
  void handleRemoval(TrimmedException removal) {
    abort(RejectedException.Reason.INVALID, String.valueOf(removal.getMessage()));
  }

  /** Sends another attempt at once, after the current one has been answered. */
  final void requestNextPage() {
    ((QueryQueue) requireNonNull(queue)).repeatQuery(this);
  }
}

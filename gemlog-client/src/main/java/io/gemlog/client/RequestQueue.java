package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.runtime.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The incomplete requests of one kind to one shard. It sends them to the primary when the
 * connection is ready, and retries them after a backoff. Owned by the loop.
 */
abstract sealed class RequestQueue permits WriteQueue, QueryQueue {
  final RequestTable table;
  private final Backoff backoff;
  private final Alarm retryAlarm;
  private ServerConnection primary;
  private @Nullable Refusal lastRefusal;

  RequestQueue(EventLoop loop, RequestTable table, ServerConnection primary) {
    this.table = table;
    this.backoff = new Backoff(loop);
    this.retryAlarm = new Alarm(loop, this::sendWaitingRequests);
    this.primary = primary;
  }

  /** Sends what awaits an attempt, or asks for a connection if there is none. */
  abstract void sendWaitingRequests();

  /** Stops waiting for the answers to all current attempts, and prepares to repeat them. */
  abstract void abandonAttempts();

  abstract void removeRequest(Request request);

  /** The action may withdraw the request that it is given. */
  abstract void forEachRequest(Consumer<Request> action);

  abstract void handleResult(Request request, ClientMessage result);

  /** Handles the refusal of the current attempt. */
  abstract void handleRefusal(Request request, Refusal refusal);

  final ServerConnection getPrimary() {
    return primary;
  }

  /** Repeats every request at the primary of a new epoch. */
  final void changePrimary(ServerConnection newPrimary) {
    abandonAttempts();
    primary = newPrimary;
    retryNow();
  }

  /** Ends the backoff, because its cause may have gone. */
  final void retryNow() {
    recordSuccess();
    retryAlarm.cancel();
    sendWaitingRequests();
  }

  final void scheduleRetry() {
    if (!retryAlarm.isSet()) {
      retryAlarm.setNoLaterThan(backoff.recordFailure());
    }
  }

  final boolean isBackingOff() {
    return retryAlarm.isSet();
  }

  final void recordSuccess() {
    backoff.reset();
    lastRefusal = null;
  }

  /** Aborts the request and returns true if retrying cannot help. */
  final boolean abortIfFinal(Request request, Refusal refusal) {
    Reason reason =
        switch (refusal.code()) {
          case INVALID, TRIMMED, CONDITION_FAILED -> Reason.INVALID;
          case FORBIDDEN -> Reason.FORBIDDEN;
          case SEALED -> Reason.SEALED;
          case SUPERSEDED -> Reason.INCOMPATIBLE;
          case NOT_PRIMARY, INTERRUPTED, OVERLOADED, UNAVAILABLE, OUT_OF_ORDER, EXPIRED -> null;
        };
    if (reason != null) {
      request.abort(reason, refusal.message());
    } else if (refusal.code() != RefusalCode.OUT_OF_ORDER) {
      lastRefusal = refusal;
    }
    return reason != null;
  }

  /** Says why requests are not completing, for the message of a timeout. */
  final String describeWaitReason() {
    return primary.isReady() && lastRefusal != null
        ? primary + " refused with " + lastRefusal.code() + ": " + lastRefusal.message()
        : primary.describeWaitReason();
  }
}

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
  /** Part of {@link #describeWaitReason} if the latest refusal was for overload. */
  static final String OVERLOAD_DESCRIPTION = " refused with " + RefusalCode.OVERLOADED;

  final RequestTable table;
  private final EventLoop loop;
  private final Backoff backoff;
  private final Alarm retryAlarm;
  private ServerConnection primary;
  private @Nullable Refusal lastRefusal;

  /** Whether {@link #recordSuccess} has anything to reset. */
  private boolean failedSinceSuccess;

  /** The requests that have a deadline. */
  private int length;

  RequestQueue(EventLoop loop, RequestTable table, ServerConnection primary) {
    this.table = table;
    this.loop = loop;
    this.backoff = new Backoff(loop);
    this.retryAlarm = new Alarm(loop, this::sendWaitingRequests);
    this.primary = primary;
  }

  /** Sends what awaits an attempt, or asks for a connection if there is none. */
  abstract void sendWaitingRequests();

  /** Stops waiting for the answers to all current attempts, and prepares to repeat them. */
  abstract void abandonAttempts();

  abstract void removeRequest(Request request);

  abstract void forEachList(Consumer<RequestList<?>> action);

  /** The action may withdraw the request that it is given. */
  final void forEachRequest(Consumer<Request> action) {
    forEachList(list -> list.forEach(action));
  }

  abstract void handleResult(Request request, ClientMessage result);

  /** Handles the refusal of the current attempt. */
  abstract void handleRefusal(Request request, Refusal refusal);

  final ServerConnection getPrimary() {
    return primary;
  }

  final LoadShedder getShedder() {
    return this instanceof WriteQueue ? primary.writeShedder : primary.readShedder;
  }

  final boolean hasTimedRequests() {
    return length > 0;
  }

  /** Counts {@code request} as added or, if {@code change} is -1, as removed. */
  final void countRequest(Request request, int change) {
    if (request.hasDeadline()) {
      if (change > 0) {
        request.queuedAtNanos = loop.getNanoTime();
      }
      getShedder().recordDeadline(request.deadlineNanos);
      getShedder().recordQueueLength(length, length + change);
      length += change;
    }
  }

  /**
   * As {@link Router#findRejection}. Any thread may call this: recent values of the fields suffice.
   */
  final @Nullable RejectedException findRejection(@Nullable RejectedException bufferExcess) {
    LoadShedder shedder = getShedder();
    if (bufferExcess == null && !shedder.rejectsRequest(length)) {
      return null;
    }
    shedder.recordRejection();
    return bufferExcess != null
        ? bufferExcess
        : new RejectedException(
            Reason.BUFFER_FULL, "the shard is overloaded, with queueLength=" + length);
  }

  /** Repeats every request at the primary of a new epoch. */
  final void changePrimary(ServerConnection newPrimary) {
    abandonAttempts();
    getShedder().recordQueueLength(length, 0);
    primary = newPrimary;
    getShedder().recordQueueLength(0, length);
    getShedder().recordPrimaryChange();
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
      failedSinceSuccess = true;
      retryAlarm.setNoLaterThan(backoff.recordFailure());
    }
  }

  final boolean isBackingOff() {
    return retryAlarm.isSet();
  }

  final void recordResult(Request request) {
    getShedder().recordResult(length, request.queuedAtNanos);
  }

  final void recordSuccess() {
    if (failedSinceSuccess) {
      failedSinceSuccess = false;
      backoff.reset();
      lastRefusal = null;
    }
  }

  final boolean hasFailedSinceSuccess() {
    return failedSinceSuccess;
  }

  /** Aborts the request and returns true if retrying cannot help. */
  final boolean abortIfFinal(Request request, Refusal refusal) {
    Reason reason =
        switch (refusal.code()) {
          case HISTORY_CHANGED -> Reason.HISTORY_CHANGED;
          case INVALID, STALE_WRITE_ID, DELETED, TRIMMED, CONDITION_FAILED -> Reason.INVALID;
          case FORBIDDEN -> Reason.FORBIDDEN;
          case SEALED -> Reason.SEALED;
          case STORAGE_FULL -> Reason.STORAGE_FULL;
          case QUOTA_EXCEEDED -> Reason.QUOTA_EXCEEDED;
          case RATE_LIMITED -> Reason.RATE_LIMITED;
          case PREFIX_DELETING -> Reason.PREFIX_DELETING;
          case SUPERSEDED, USE_BACKUP, ROLLED_BACK -> Reason.INCOMPATIBLE;
          case NOT_PRIMARY, INTERRUPTED, OVERLOADED, UNAVAILABLE, OUT_OF_ORDER, EXPIRED -> null;
        };
    if (reason != null) {
      request.abort(reason, refusal.message());
    } else if (refusal.code() != RefusalCode.OUT_OF_ORDER) {
      failedSinceSuccess = true;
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

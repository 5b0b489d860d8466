package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.cluster.ShardMap;
import org.jspecify.annotations.Nullable;

/**
 * Something that the client asks of one shard's primary, in one or more attempts. Once it has
 * passed the {@link Inbox}, the loop owns it.
 */
abstract sealed class Request permits WriteRequest, Barrier, Query, FeedReader {
  static final long NO_DEADLINE = Long.MAX_VALUE;

  final long deadlineNanos;

  /** When a request with a deadline joined its queue. */
  long queuedAtNanos;

  /** The id on the wire, which a write keeps and a query changes with each attempt; at first 0. */
  long id;

  /** Where the current attempt awaits its answer, or null if there is none. */
  @Nullable ServerConnection connection;

  /** Null until the client knows the shard count, and again after completion. */
  @Nullable RequestQueue queue;

  /** That of the shard, or null until the client knows the shard count. */
  @Nullable ObservedHistory history;

  /** Whether the request was already incomplete at the last check for stalled requests. */
  boolean seenByStallCheck;

  // Maintained by RequestList.
  @Nullable RequestList<?> list;
  @Nullable Request previous;
  @Nullable Request next;

  Request(long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
  }

  abstract int getShard(ShardMap map);

  /** Returns what the request counts against {@link ClientBuilder#maxPendingBytes}. */
  long getSizeBytes() {
    return 0;
  }

  /** Returns false for a subscription. */
  final boolean hasDeadline() {
    return deadlineNanos != NO_DEADLINE;
  }

  /** Loads the objects that an answer needs, and returns an arbitrary value. */
  long prefetchState() {
    return (history == null ? 0 : history.getSequence())
        + (queue == null || queue.hasFailedSinceSuccess() ? 0 : 1);
  }

  /** Tells the caller of a failure, and changes nothing else. */
  abstract void reportFailure(GemlogException failure);

  /** Ends an admitted request without a result. */
  abstract void abort(Reason reason, String message);

  /** Takes the request out of the queue or list that holds it, so that nothing more is sent. */
  final void withdraw() {
    if (queue != null) {
      queue.removeRequest(this);
      queue = null;
    } else if (list != null) {
      list.remove(this);
    }
  }
}

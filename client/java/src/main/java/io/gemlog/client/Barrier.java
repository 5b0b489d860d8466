package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import java.util.concurrent.CompletableFuture;

/** The position of a call with several steps among the client's writes to one log. */
final class Barrier extends Request {
  /** What the call does with the log. */
  enum Access {
    /** Its first step is a write, which follows the earlier ones in the queue of the shard. */
    WRITE,
    /** It may read before it writes, so the earlier writes must be complete. */
    READ_WRITE,
    /** It only reads, so it awaits the earlier writes, and holds a later trim or delete. */
    READ
  }

  final LogName name;
  final Access access;

  /** Completes when the call may start. */
  final CompletableFuture<Void> reached;

  private final Inbox inbox;
  private final long sizeBytes;

  /** {@code sizeBytes} is the data that the call retains while it waits. */
  Barrier(Inbox inbox, long deadlineNanos, LogName name, Access access, long sizeBytes) {
    super(deadlineNanos);
    this.inbox = inbox;
    this.name = name;
    this.access = access;
    this.sizeBytes = sizeBytes;
    this.reached = new ClientFuture<>(inbox);
  }

  @Override
  int getShard(ShardMap map) {
    return map.getShard(name);
  }

  @Override
  long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  void reportFailure(GemlogException failure) {
    reached.completeExceptionally(failure);
  }

  @Override
  void abort(Reason reason, String message) {
    withdraw();
    inbox.releaseRequest(this);
    reportFailure(new RejectedException(reason, message));
  }
}

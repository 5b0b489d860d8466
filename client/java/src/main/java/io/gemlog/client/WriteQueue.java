package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.runtime.EventLoop;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The incomplete writes to one shard, in submission order.
 *
 * <p>A write has at most one current attempt. Once an attempt is refused, the primary refuses those
 * behind it too, so the queue sends nothing until all have been answered, and then starts again
 * from its head.
 *
 * <p>Each result carries the primary's credit, which bounds the bytes of the current attempts. The
 * other writes wait here, where they delay no other shard. The queue approaches that credit by
 * doubling per round trip, and halves it after a refusal, which keeps the wasted attempts
 * proportional to the useful ones.
 */
final class WriteQueue extends RequestQueue {
  /** What a client may send to a primary before its first result. */
  static final int INITIAL_CREDIT_BYTES = 256 << 10;

  private final RequestList<WriteRequest> writes = new RequestList<>();

  /** Writes that completed without a success, and whose outcome a queued successor depends on. */
  private final SortedSet<Long> failedPredecessorIds = new TreeSet<>();

  private @Nullable WriteRequest nextToSend;

  /** The queue's turn in the primary's {@link WriteScheduler}, or null if it awaits none. */
  private WriteScheduler.@Nullable Turn turn;

  /** The {@link WriteRequest#minCreatedMillis} of a new write. */
  private long minCreatedMillis = Long.MIN_VALUE;

  private int attemptCount;
  private long attemptBytes;
  private long creditBytes = INITIAL_CREDIT_BYTES;

  /** Whether the queue is waiting for the remaining answers after a refusal. */
  private boolean draining;

  WriteQueue(EventLoop loop, RequestTable table, ServerConnection primary) {
    super(loop, table, primary);
  }

  void addWrite(WriteRequest write) {
    write.queue = this;
    write.minCreatedMillis = minCreatedMillis;
    WriteRequest predecessor = write.predecessor;
    if (predecessor != null && predecessor.id == 0) {
      // It failed before the shards were known. An id of 0 would mean that there is no predecessor.
      predecessor.id = table.allocateId();
    }
    table.assignId(write);
    writes.addLast(write);
    countRequest(write, 1);
    if (predecessor != null) {
      predecessor.successorCount++;
      if (predecessor.queue == null) {
        retainIfFailed(predecessor);
      }
    }
    if (nextToSend == null) {
      nextToSend = write;
    }
    sendWaitingRequests();
  }

  private void retainIfFailed(WriteRequest completed) {
    if (!completed.applied && completed.successorCount > 0) {
      failedPredecessorIds.add(completed.id);
    }
  }

  @Override
  void sendWaitingRequests() {
    if (turn == null && canSend()) {
      turn = getPrimary().writeScheduler.addTurn(this, requireNonNull(nextToSend).id);
    }
  }

  private boolean canSend() {
    return nextToSend != null
        && attemptBytes <= creditBytes
        && !nextToSend.awaitsDependency()
        && !draining
        && !isBackingOff()
        && getPrimary().requestOpen();
  }

  /** Sends up to {@code maxCount} writes, or one to a full socket, and asks for another turn. */
  @SuppressWarnings("ReferenceEquality") // A void turn may equal the current one.
  void takeTurn(WriteScheduler.Turn dueTurn, int maxCount) {
    if (dueTurn == turn) {
      turn = null;
      if (canSend()) {
        WriteRequest first = requireNonNull(nextToSend);
        if (first.isDatedTooEarly()) {
          first.abort(Reason.TIMEOUT, "a retry could overtake an earlier write of unknown outcome");
        } else {
          sendWrites(attemptCount + maxCount);
        }
        sendWaitingRequests();
      }
    }
  }

  private void sendWrites(int attemptLimit) {
    ServerConnection primary = getPrimary();
    long oldestRetainedId = requireNonNull(writes.getFirst()).id;
    if (!failedPredecessorIds.isEmpty()) {
      oldestRetainedId = Math.min(oldestRetainedId, failedPredecessorIds.first());
    }
    long clockMillis = primary.estimateClockMillis();
    do {
      WriteRequest write = requireNonNull(nextToSend);
      nextToSend = writes.getNext(write);
      attemptCount++;
      attemptBytes += write.getSizeBytes();
      // The refusals of two attempts on one connection are indistinguishable.
      write.inDoubt |= primary.equals(write.abandonedConnection);
      primary.startAttempt(write, write.createAttempt(oldestRetainedId, clockMillis));
    } while (nextToSend != null
        && !nextToSend.isDatedTooEarly()
        && !nextToSend.awaitsDependency()
        && attemptCount < attemptLimit
        && attemptBytes <= creditBytes
        && primary.writeScheduler.hasCapacity());
  }

  @Override
  void handleResult(Request request, ClientMessage result) {
    if (result instanceof WriteResult writeResult) {
      recordSuccess();
      creditBytes = Math.min(creditBytes + request.getSizeBytes(), writeResult.creditBytes());
      ((WriteRequest) request).complete(writeResult);
      // Before its completion, the write would count as a backlog.
      recordResult(request);
    }
  }

  @Override
  void handleRefusal(Request request, Refusal refusal) {
    WriteRequest write = (WriteRequest) request;
    if (!draining) {
      draining = true;
      creditBytes = attemptBytes / 2;
    }
    write.inDoubt |= refusal.code() == RefusalCode.INTERRUPTED;
    endAttempt(write);
    if (refusal.code() == RefusalCode.EXPIRED) {
      getPrimary().setClockMillis(refusal.value());
      if (write.mayHaveEarlierEffect() && !write.awaitsAbandonedAttempt()) {
        write.abort(Reason.TIMEOUT, refusal.message());
        return;
      }
    }
    if (abortIfFinal(write, refusal)) {
      // Each one costs the queue a round trip, and is no sign of overload.
      recordSuccess();
      creditBytes += creditBytes < INITIAL_CREDIT_BYTES ? write.getSizeBytes() : 0;
    }
  }

  private void endAttempt(WriteRequest write) {
    if (write.connection != null) {
      write.connection.endAttempt(write);
      attemptBytes -= write.getSizeBytes();
      if (--attemptCount == 0 && draining) {
        draining = false;
        nextToSend = writes.getFirst();
        turn = null;
        scheduleRetry();
      }
    }
  }

  @Override
  void abandonAttempts() {
    draining = false;
    turn = null;
    creditBytes = Math.max(creditBytes, INITIAL_CREDIT_BYTES);
    for (WriteRequest write = writes.getFirst();
        write != null && attemptCount > 0;
        write = writes.getNext(write)) {
      write.abandonAttempt();
      endAttempt(write);
    }
    nextToSend = writes.getFirst();
  }

  @Override
  void removeRequest(Request request) {
    WriteRequest write = (WriteRequest) request;
    endAttempt(write);
    WriteRequest next = writes.getNext(write);
    if (write.equals(nextToSend)) {
      nextToSend = next;
    }
    if (next == null) {
      minCreatedMillis = Math.max(minCreatedMillis, write.minCreatedMillis);
    } else {
      next.minCreatedMillis = Math.max(next.minCreatedMillis, write.minCreatedMillis);
    }
    writes.remove(write);
    countRequest(write, -1);

    table.removeRequest(write);
    retainIfFailed(write);
    WriteRequest predecessor = write.predecessor;
    if (predecessor != null && --predecessor.successorCount == 0 && !predecessor.applied) {
      failedPredecessorIds.remove(predecessor.id);
    }
    if (getPrimary().isReady()) {
      sendWaitingRequests();
    }
  }

  @Override
  void forEachList(Consumer<RequestList<?>> action) {
    action.accept(writes);
  }
}

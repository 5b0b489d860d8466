package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The incomplete writes to one shard, in submission order.
 *
 * <p>A write has at most one current attempt. Once an attempt is refused, the primary refuses those
 * behind it too, so the queue sends nothing until all have been answered, and then starts again
 * from its head. Only the refusal of a tenant rule or of a write id lets them pass.
 *
 * <p>{@link WriteCredit} bounds the bytes of the current attempts. The other writes wait here,
 * where they delay no other shard.
 */
final class WriteQueue extends RequestQueue {
  private final EventLoop loop;
  private final WriteCredit credit = new WriteCredit();
  private final RequestList<WriteRequest> writes = new RequestList<>();

  /** Writes that completed without a success, and whose outcome a queued successor depends on. */
  private final SortedSet<Long> failedPredecessorIds = new TreeSet<>();

  /** The logs whose properties a refused write may free when it is repeated. */
  private final Set<LogName> logsWithRefusedUpdates = new HashSet<>();

  private @Nullable WriteRequest nextToSend;

  /** The queue's turn in the primary's {@link WriteScheduler}, or null if it awaits none. */
  private WriteScheduler.@Nullable Turn turn;

  /** The {@link WriteRequest#minCreatedMillis} of a new write. */
  private long minCreatedMillis = Long.MIN_VALUE;

  private int attemptCount;
  private long attemptBytes;

  /** Whether the queue is waiting for the remaining answers after a refusal. */
  private boolean draining;

  WriteQueue(EventLoop loop, RequestTable table, ServerConnection primary) {
    super(loop, table, primary);
    this.loop = loop;
  }

  void addWrite(WriteRequest write) {
    write.minCreatedMillis = minCreatedMillis;
    WriteRequest predecessor = write.predecessor;
    if (predecessor != null && predecessor.id == 0) {
      // It failed before the shards were known. An id of 0 would mean that there is no predecessor.
      predecessor.id = table.allocateId();
    }
    table.assignId(write);
    if (predecessor != null) {
      predecessor.successorCount++;
    }
    adoptWrite(write);
    sendWaitingRequests();
  }

  /** Adds a write that has its id, which is above those of the queue's other writes. */
  void adoptWrite(WriteRequest write) {
    write.queue = this;
    writes.addLast(write);
    countRequest(write, 1);
    WriteRequest predecessor = write.predecessor;
    if (predecessor != null && predecessor.queue == null) {
      retainIfFailed(predecessor);
    }
    if (nextToSend == null) {
      nextToSend = write;
    }
  }

  /**
   * Empties the queue of a split shard, and returns its incomplete writes in order. Each gets the
   * {@link WriteRequest#minCreatedMillis} of the earlier ones, which may go to another queue.
   */
  List<WriteRequest> releaseWrites() {
    abandonAttempts();
    nextToSend = null;
    List<WriteRequest> released = new ArrayList<>();
    long precedingMillis = Long.MIN_VALUE;
    for (WriteRequest write = writes.getFirst(); write != null; write = writes.getFirst()) {
      writes.remove(write);
      countRequest(write, -1);
      precedingMillis = Math.max(precedingMillis, write.minCreatedMillis);
      write.minCreatedMillis = precedingMillis;
      released.add(write);
    }
    minCreatedMillis = Math.max(minCreatedMillis, precedingMillis);
    return released;
  }

  void inheritMinCreatedMillis(WriteQueue earlier) {
    minCreatedMillis = Math.max(minCreatedMillis, earlier.minCreatedMillis);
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
        && credit.admitsAttempt(attemptBytes)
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
        long nowNanos = loop.getNanoTime();
        if (first.isDatedTooEarly()) {
          first.abort(Reason.TIMEOUT, "a retry could overtake an earlier write of unknown outcome");
        } else if (isTooLate(first, nowNanos)) {
          credit.extendOverload(nowNanos);
          getShedder().recordRejection();
          first.abort(
              Reason.BUFFER_FULL,
              "the shard is overloaded, and the write would not complete within its timeout");
        } else {
          sendWrites(attemptCount + maxCount, nowNanos);
        }
        sendWaitingRequests();
      }
    }
  }

  /** Returns whether an attempt would probably time out, and leave its outcome unknown. */
  private boolean isTooLate(WriteRequest write, long nowNanos) {
    long marginNanos =
        Math.max(
            credit.getMarginNanos(nowNanos),
            getShedder().getMarginNanos(getPrimary().inputWindow.getLatencyNanos(), nowNanos));
    return marginNanos > 0
        && !write.mayHaveEarlierEffect()
        && WriteCredit.isLate(write, nowNanos, marginNanos);
  }

  private void sendWrites(int attemptLimit, long nowNanos) {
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
      write.marker = primary.inputWindow.recordSent(write.getSizeBytes(), nowNanos);
      attemptBytes += write.getSizeBytes();
      // The refusals of two attempts on one connection are indistinguishable.
      write.inDoubt |= primary.equals(write.abandonedConnection);
      primary.startAttempt(write, write.createAttempt(oldestRetainedId, clockMillis));
    } while (nextToSend != null
        && !nextToSend.isDatedTooEarly()
        && !nextToSend.awaitsDependency()
        && attemptCount < attemptLimit
        && credit.admitsAttempt(attemptBytes)
        && !isTooLate(nextToSend, nowNanos)
        && primary.writeScheduler.hasCapacity());
    if (!credit.admitsAttempt(attemptBytes)) {
      primary.measureRoundTrip(nowNanos);
    }
  }

  @Override
  void handleResult(Request request, ClientMessage result) {
    if (result instanceof WriteResult writeResult) {
      recordSuccess();
      WriteRequest write = (WriteRequest) request;
      recordResponse(write);
      credit.recordResult(
          write, writeResult.creditBytes(), getPrimary().getRoundTripNanos(), loop.getNanoTime());
      if (nextToSend == null && !draining) {
        // No write waits. Otherwise the rejections of each burst would renew the overload.
        credit.endOverload();
      }
      write.complete(writeResult);
      // Before its completion, the write would count as a backlog.
      recordResult(request);
    }
  }

  /** The response to an abandoned attempt shows nothing about the current connection. */
  private void recordResponse(WriteRequest write) {
    if (write.connection != null && !write.mayHaveEarlierEffect()) {
      write.connection.inputWindow.recordResponse(requireNonNull(write.marker), loop.getNanoTime());
      write.connection.writeScheduler.resumeWrites();
    }
  }

  @Override
  void handleRefusal(Request request, Refusal refusal) {
    WriteRequest write = (WriteRequest) request;
    recordResponse(write);
    if (!draining && !refusal.code().letsSuccessorsPass()) {
      draining = true;
      logsWithRefusedUpdates.clear();
      credit.recordFirstRefusal(attemptBytes);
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
    if (refusal.code() == RefusalCode.STALE_WRITE_ID) {
      write.abort(new StaleWriteIdException(refusal.message(), refusal.value()));
    } else if (abortIfFinal(write, resolveRefusal(write, refusal))) {
      recordSuccess();
      credit.recordFinalRefusal(write);
    } else if (write.mayFreeProperties()) {
      logsWithRefusedUpdates.add(write.getName());
    }
  }

  /**
   * Makes a refusal final if the retry would be, which would cost all later writes a round trip.
   */
  private Refusal resolveRefusal(WriteRequest write, Refusal refusal) {
    return refusal.code() == RefusalCode.OUT_OF_ORDER
            && refusal.value() == Refusal.PROPERTIES_LIMIT_EXCEEDED
            && !logsWithRefusedUpdates.contains(write.getName())
        ? new Refusal(refusal.requestId(), RefusalCode.INVALID, 0, refusal.message())
        : refusal;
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
    credit.resetLimits();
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
    if (write.connection != null
        && nextToSend != null
        && write.deadlineNanos <= loop.getNanoTime()) {
      credit.recordAttemptTimeout(write, loop.getNanoTime());
    }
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

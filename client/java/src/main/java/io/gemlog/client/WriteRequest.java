package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteId;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.tenant.WriteToken;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One write, with what is known about its effect. */
final class WriteRequest extends Request {
  /** Roughly the heap that a write needs besides its name and entries. */
  private static final int OVERHEAD_BYTES = 256;

  final CompletableFuture<Acknowledgment> future;

  /** Null unless the condition has a last entry number. */
  final WriteChains.@Nullable LogEnd expectedEnd;

  /** Null unless this is a conditional append. */
  final WriteChains.@Nullable LogEnd resultingEnd;

  /** The pipeline that names the predecessor, or null. */
  @Nullable AppendPipeline pipeline;

  /** Whether this belongs to the call that holds the later writes to its log. */
  boolean isStep;

  @Nullable WriteId writeId;
  @Nullable WriteToken token;

  // Set by WriteChains.
  long callIndex;
  WriteChains.@Nullable Group group;
  WriteChains.@Nullable Dependency dependency;

  /**
   * Whether this continues several incomplete appends. At most one of them is applied, and the
   * caller's may be another, so this write must conflict.
   */
  boolean hasAmbiguousPredecessor;

  /** The write that must have been applied for this one to apply; null after completion. */
  @Nullable WriteRequest predecessor;

  /** The number of queued writes whose predecessor this is. */
  int successorCount;

  /** Whether an attempt other than the current one may have taken effect. It is never reset. */
  boolean inDoubt;

  /** The former primary that has yet to answer an abandoned attempt, or null. */
  @Nullable ServerConnection abandonedConnection;

  boolean applied;

  /** That of the latest attempt, or null before the first. */
  InputWindow.@Nullable Marker marker;

  /**
   * The highest creation time of the earlier writes to the shard that were reported as unknown. A
   * later write supersedes them only while the shard keeps the client's session, so the session
   * must not expire before they do, whatever the servers' clocks do. A write that is aborted passes
   * this on; one with a result has superseded them.
   */
  long minCreatedMillis = Long.MIN_VALUE;

  private final Inbox inbox;
  private final LogName name;
  private final WriteCondition condition;
  private final AppendOrder order;
  private final int entryCount;
  private final long sizeBytes;

  /** Null after completion, so that a successor or a pipeline does not retain the entries. */
  private @Nullable WriteOperation operation;

  private long createdMillis;
  private boolean dependencyFailed;
  private @Nullable CompletableFuture<Void> released;

  WriteRequest(
      Inbox inbox,
      long deadlineNanos,
      LogName name,
      WriteCondition condition,
      WriteOperation operation,
      AppendOrder order) {
    super(deadlineNanos);
    this.inbox = inbox;
    this.future = new ClientFuture<>(inbox);
    this.name = name;
    this.condition = condition;
    this.operation = operation;
    this.order = order;
    order.validate();
    int bytes = OVERHEAD_BYTES + name.getBytes().length + order.estimateBytes();
    condition.validate();
    bytes += condition.expectedProperties().estimateBytes();
    if (operation instanceof WriteOperation.Append append) {
      int updateBytes = append.propertyUpdates().estimateBytes();
      Limits.checkLimit("property updates bytes", updateBytes, Limits.MAX_PROPERTIES_BYTES);
      bytes += updateBytes + append.entries().encoded().length;
      entryCount = append.entries().count();
    } else {
      bytes += operation.estimateBytes();
      entryCount = operation.entries().count();
    }
    sizeBytes = bytes;
    long expected = condition.expectedLastEntryNumber();
    // A producer's sequence says which append a write continues.
    boolean chains = order.producer() == null;
    expectedEnd = chains && expected >= 0 ? new WriteChains.LogEnd(name, expected) : null;
    boolean appends = entryCount > 0 || operation instanceof WriteOperation.Append;
    resultingEnd =
        chains && appends && !condition.equals(WriteCondition.NONE)
            ? new WriteChains.LogEnd(name, expected >= 0 ? expected + entryCount : expected)
            : null;
  }

  @Override
  int getShard(ShardMap map) {
    return map.getShard(name);
  }

  @Override
  long getSizeBytes() {
    return sizeBytes;
  }

  LogName getName() {
    return name;
  }

  boolean removesEntries() {
    return operation instanceof WriteOperation.Delete || operation instanceof WriteOperation.Trim;
  }

  boolean mayFreeProperties() {
    return operation instanceof WriteOperation.Delete
        || (operation instanceof WriteOperation.Append append
            && !append.propertyUpdates().isEmpty());
  }

  boolean mayHaveEarlierEffect() {
    return inDoubt || abandonedConnection != null;
  }

  /** Returns whether a retry would have to keep a creation time below {@link #minCreatedMillis}. */
  boolean isDatedTooEarly() {
    return createdMillis < minCreatedMillis && mayHaveEarlierEffect();
  }

  boolean awaitsDependency() {
    return dependency != null && dependency.isPending();
  }

  /** Stops waiting for the current attempt. Its refusal may still arrive and remove the doubt. */
  void abandonAttempt() {
    if (connection != null) {
      inDoubt |= abandonedConnection != null || !connection.isReady();
      abandonedConnection = connection;
    }
  }

  /** Returns whether a refusal could still show that no earlier attempt took effect. */
  boolean awaitsAbandonedAttempt() {
    return !inDoubt && abandonedConnection != null && abandonedConnection.isReady();
  }

  void handleAbandonedRefusal(ServerConnection source, Refusal refusal) {
    if (source.equals(abandonedConnection)) {
      inDoubt |= refusal.code() == RefusalCode.INTERRUPTED;
      abandonedConnection = null;
    }
  }

  Write createAttempt(long oldestRetainedId, long clockMillis) {
    if (!mayHaveEarlierEffect()) {
      createdMillis = Math.max(clockMillis, minCreatedMillis);
    }
    if (dependency != null) {
      dependencyFailed = dependency.hasFailed();
      dependency = null;
    }
    return new Write(
        id,
        previous == null ? 0 : previous.id,
        getRequiredId(),
        oldestRetainedId,
        createdMillis,
        name,
        condition,
        requireNonNull(operation),
        order,
        writeId,
        token);
  }

  /** Returns the id of the write that must have been applied, or 0. No write precedes itself. */
  private long getRequiredId() {
    if (hasAmbiguousPredecessor || dependencyFailed) {
      return id;
    }
    return predecessor == null || predecessor.applied ? 0 : predecessor.id;
  }

  void complete(WriteResult result) {
    applied = result.applied();
    long last = result.lastEntryNumber();
    minCreatedMillis = Long.MIN_VALUE;
    ConflictException conflict = applied ? null : createConflict(result);
    release();
    if (conflict == null) {
      LogCursor cursor = LogCursor.of(last, result.atLogStart(), result.mark().branchId());
      future.complete(
          new Acknowledgment(
              last - entryCount + 1,
              last,
              result.copyCount(),
              cursor,
              result.firstRetainedNumber()));
      inbox.forgetWrite(this);
    } else {
      reportFailure(conflict);
    }
  }

  private ConflictException createConflict(WriteResult result) {
    long last = result.lastEntryNumber();
    String suffix = " lastEntryNumber=" + last + " for log=" + name;
    Long fencingEpoch = result.fencingEpoch();
    if (fencingEpoch != null) {
      return new FencedException(
          "the write has writerEpoch=%d, but log=%s has writerEpoch=%d"
              .formatted(condition.getWriterEpoch(), name, fencingEpoch),
          last,
          fencingEpoch);
    }
    OrderVerdict verdict = result.verdict();
    if (verdict != null) {
      return new OrderConflictException(
          "the append has the verdict " + verdict.cause() + " at" + suffix,
          verdict,
          result.mark().branchId());
    }
    long expected = condition.expectedLastEntryNumber();
    if (expected >= 0 && expected != last) {
      return new ConflictException(
          "expectedLastEntryNumber=" + expected + " does not match" + suffix, last);
    }
    if (operation instanceof WriteOperation.DiscardSnapshot discard) {
      return new ConflictException(
          "there is no " + discard.id() + ", or the condition is false, at" + suffix, last);
    }
    if (operation instanceof WriteOperation.PutSnapshot put) {
      return new ConflictException(
          "the " + put.id() + " is not within the log, or conflicts with another, at" + suffix,
          last);
    }
    if (getRequiredId() == 0) {
      return new ConflictException(
          "the condition is false, or the log is closed, at" + suffix, last);
    }
    long predecessorExpected =
        dependencyFailed || predecessor == null
            ? WriteCondition.ANY_ENTRY_NUMBER
            : predecessor.condition.expectedLastEntryNumber();
    return new PredecessorFailedException(
        "the write continues %s with expectedLastEntryNumber=%d, at%s"
            .formatted(
                hasAmbiguousPredecessor
                    ? "competing appends of this client, one"
                    : "a failed append of this client",
                predecessorExpected,
                suffix),
        last,
        predecessorExpected);
  }

  @Override
  void abort(Reason reason, String message) {
    abort(new RejectedException(reason, message));
  }

  /** Fails with {@code rejection}, unless an attempt may take effect. */
  void abort(RejectedException rejection) {
    boolean mayHaveEffect = mayHaveEarlierEffect() || connection != null;
    if (mayHaveEffect) {
      minCreatedMillis = Math.max(minCreatedMillis, createdMillis);
    }
    release();
    reportFailure(
        mayHaveEffect
            ? new OutcomeUnknownException(
                "the write to log="
                    + name
                    + " may or may not take effect: "
                    + rejection.getMessage())
            : rejection);
  }

  @Override
  void reportFailure(GemlogException failure) {
    future.completeExceptionally(failure);
    inbox.forgetWrite(this);
  }

  private void release() {
    if (group != null && !applied) {
      group.lastFailedIndex = Math.max(group.lastFailedIndex, callIndex);
    }
    withdraw();
    predecessor = null;
    operation = null;
    inbox.releaseRequest(this);
    if (released != null) {
      released.complete(null);
    }
  }

  /**
   * Completes on the loop when the write ends, even if its caller has cancelled {@link #future}.
   */
  CompletableFuture<Void> awaitRelease() {
    if (released == null) {
      released = new CompletableFuture<>();
    }
    return released;
  }
}

package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.RefusalCode;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An append, trim or delete, with what is known about its effect. */
final class WriteRequest extends Request {
  /** Roughly the heap that a write needs besides its name and entries. */
  private static final int OVERHEAD_BYTES = 256;

  final CompletableFuture<Acknowledgment> future;

  /** The write that must have been applied for this one to apply; null after completion. */
  @Nullable WriteRequest predecessor;

  /** The number of queued writes whose predecessor this is. */
  int successorCount;

  /** Whether an attempt other than the current one may have taken effect. It is never reset. */
  boolean inDoubt;

  /** The former primary that has yet to answer an abandoned attempt, or null. */
  @Nullable ServerConnection abandonedConnection;

  boolean applied;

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
  private final int entryCount;
  private final long sizeBytes;

  /** Null after completion, so that a successor or a pipeline does not retain the entries. */
  private @Nullable WriteOperation operation;

  private long createdMillis;

  WriteRequest(
      Inbox inbox,
      long deadlineNanos,
      LogName name,
      WriteCondition condition,
      WriteOperation operation) {
    super(deadlineNanos);
    this.inbox = inbox;
    this.future = new ClientFuture<>(inbox);
    this.name = name;
    this.condition = condition;
    this.operation = operation;
    int bytes = OVERHEAD_BYTES + name.getBytes().length;
    bytes += measureProperties("expected properties bytes", condition.expectedProperties());
    if (operation instanceof WriteOperation.Append append) {
      bytes += measureProperties("property updates bytes", append.propertyUpdates());
      bytes += append.entries().encoded().length;
      entryCount = append.entries().count();
    } else if (operation instanceof WriteOperation.Import imported) {
      bytes += imported.entries().encoded().length;
      entryCount = imported.entries().count();
    } else {
      entryCount = 0;
    }
    sizeBytes = bytes;
    long expected = condition.expectedLastEntryNumber();
    if (expected < WriteCondition.ANY_ENTRY_NUMBER || expected == Long.MAX_VALUE) {
      throw new IllegalArgumentException(
          "expectedLastEntryNumber=" + expected + " is out of range");
    }
  }

  private static int measureProperties(String parameter, LogProperties properties) {
    int bytes = properties.estimateBytes();
    Limits.checkLimit(parameter, bytes, Limits.MAX_PROPERTIES_BYTES);
    return bytes;
  }

  @Override
  int getShard(int shardCount) {
    return name.getShard(shardCount);
  }

  @Override
  long getSizeBytes() {
    return sizeBytes;
  }

  boolean mayHaveEarlierEffect() {
    return inDoubt || abandonedConnection != null;
  }

  /** Returns whether a retry would have to keep a creation time below {@link #minCreatedMillis}. */
  boolean isDatedTooEarly() {
    return createdMillis < minCreatedMillis && mayHaveEarlierEffect();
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
    return new Write(
        id,
        previous == null ? 0 : previous.id,
        predecessor == null || predecessor.applied ? 0 : predecessor.id,
        oldestRetainedId,
        createdMillis,
        name,
        condition,
        requireNonNull(operation));
  }

  void complete(WriteResult result) {
    applied = result.applied();
    long last = result.lastEntryNumber();
    minCreatedMillis = Long.MIN_VALUE;
    release();
    if (applied) {
      future.complete(new Acknowledgment(last - entryCount + 1, last, result.copyCount()));
    } else {
      reportFailure(new ConflictException(describeConflict(last), last));
    }
  }

  private String describeConflict(long last) {
    long expected = condition.expectedLastEntryNumber();
    String cause =
        expected >= 0 && expected != last
            ? "expectedLastEntryNumber=" + expected + " does not match"
            : "the condition is false, the log is closed, or an earlier append of the pipeline failed, at";
    return cause + " lastEntryNumber=" + last + " for log=" + name;
  }

  @Override
  void abort(Reason reason, String message) {
    boolean mayHaveEffect = mayHaveEarlierEffect() || connection != null;
    if (mayHaveEffect) {
      minCreatedMillis = Math.max(minCreatedMillis, createdMillis);
    }
    release();
    reportFailure(
        mayHaveEffect
            ? new OutcomeUnknownException(
                "the write to log=" + name + " may or may not take effect: " + message)
            : new RejectedException(reason, message));
  }

  @Override
  void reportFailure(GemlogException failure) {
    future.completeExceptionally(failure);
  }

  private void release() {
    withdraw();
    predecessor = null;
    operation = null;
    inbox.releaseRequest(this);
  }
}

package io.gemlog.server;

import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteId;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.WriterReceipt;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ClientSessions.Outcome;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides the {@link WriteId} of a write. Each writer has a session like that of a client, with the
 * outcome of its highest attempt. Owned by the loop.
 */
final class WriteIdRules {
  /** A session lasts until its date. A writer dates ahead by the duration of its upload. */
  private static final long MAX_LEAD_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final ClientSessions pendingSessions;
  private final SessionLimits sessionLimits;

  WriteIdRules(ClientSessions pendingSessions, SessionLimits sessionLimits) {
    this.pendingSessions = pendingSessions;
    this.sessionLimits = sessionLimits;
  }

  /** Returns why {@code write}, which has {@code id}, must have no record, or null. */
  @Nullable Refusal findRefusal(Write write, WriteId id) {
    long clockMillis = sessionLimits.getClockMillis();
    String staleness = findStaleness(id, clockMillis);
    if (staleness != null) {
      return new Refusal(write.requestId(), RefusalCode.STALE_WRITE_ID, clockMillis, staleness);
    }
    String overload = needsWriterReceipt(write) ? sessionLimits.findWriterOverload(id) : null;
    return overload == null
        ? null
        : new Refusal(write.requestId(), RefusalCode.RATE_LIMITED, 0, overload);
  }

  private @Nullable String findStaleness(WriteId id, long clockMillis) {
    long lastAttemptNumber = pendingSessions.getLastRequestId(id.writerId());
    if (lastAttemptNumber > id.attemptNumber()
        || (id.role() != WriteId.Role.RESOLUTION && findCompletion(id) != null)) {
      return "attemptNumber=%d of the write id is superseded by attemptNumber=%d"
          .formatted(id.attemptNumber(), lastAttemptNumber);
    }
    // A session with an attempt of this call has lost no later one, whatever the call's date.
    return lastAttemptNumber < id.callNumber()
            && (id.createdMillis() < pendingSessions.getHorizonMillis()
                || isTooFarAhead(id, clockMillis))
        ? "createdMillis=%d of the write id is outside the deduplication horizon"
            .formatted(id.createdMillis())
        : null;
  }

  /** Only a session with its date excludes an unanswered attempt that a wrong clock has dated. */
  private boolean isTooFarAhead(WriteId id, long clockMillis) {
    return id.createdMillis() > clockMillis + MAX_LEAD_MILLIS
        && !(id.role() == WriteId.Role.RESOLUTION
            && sessionLimits.admitsFutureSession(id.writerId()));
  }

  private @Nullable Outcome findCompletion(WriteId id) {
    long lastAttemptNumber = pendingSessions.getLastRequestId(id.writerId());
    Outcome outcome =
        lastAttemptNumber < id.callNumber()
            ? null
            : pendingSessions.findOutcome(id.writerId(), lastAttemptNumber);
    return outcome != null && outcome.applied() ? outcome : null;
  }

  /** Returns the receipt of a write whose {@code id} has {@link WriteId.Role#RESOLUTION}. */
  Receipt createResolutionReceipt(long clientId, Write write, WriteId id) {
    Outcome completion = findCompletion(id);
    Outcome outcome = completion == null ? new Outcome(false, 0, false) : completion;
    return createReceipt(
        clientId,
        write,
        outcome,
        createWriterReceipt(write, id, outcome.applied(), outcome.lastEntryNumber()));
  }

  /** Returns the receipt of any other write, which leaves its log in {@code state}. */
  static Receipt createReceipt(long clientId, Write write, boolean applied, LogState state) {
    long last = state.lastEntryNumber();
    boolean atLogStart = state.createdAfter() == last;
    WriteId id = write.writeId();
    WriterReceipt writerReceipt = null;
    if (id != null && needsWriterReceipt(write)) {
      boolean completes = applied && id.role() == WriteId.Role.COMPLETION;
      long result = write.operation() instanceof WriteOperation.Fence fence ? fence.epoch() : last;
      writerReceipt = createWriterReceipt(write, id, completes, result);
    }
    return createReceipt(clientId, write, new Outcome(applied, last, atLogStart), writerReceipt);
  }

  /** A producer's append is deduplicated by its position, so a first save creates no session. */
  private static boolean needsWriterReceipt(Write write) {
    return write.order().producer() == null;
  }

  private static Receipt createReceipt(
      long clientId, Write write, Outcome outcome, @Nullable WriterReceipt writerReceipt) {
    return new Receipt(
        clientId,
        write.requestId(),
        write.oldestRetainedId(),
        write.createdMillis(),
        outcome.applied(),
        outcome.lastEntryNumber(),
        outcome.atLogStart(),
        writerReceipt);
  }

  /** The gateway's date keeps the session throughout a call of many writes. */
  private static WriterReceipt createWriterReceipt(
      Write write, WriteId id, boolean completed, long result) {
    long createdMillis = Math.max(id.createdMillis(), write.createdMillis());
    return new WriterReceipt(id.writerId(), id.attemptNumber(), createdMillis, completed, result);
  }
}

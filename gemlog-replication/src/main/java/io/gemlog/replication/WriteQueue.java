package io.gemlog.replication;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.runtime.Connection;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ShardStorage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a primary's client writes into records, and queues the response to each.
 *
 * <p>Decisions are made against the pending tail: the committed state with every uncommitted record
 * applied. A conflict is a record too, so no response depends on state that could still disappear.
 */
final class WriteQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteQueue.class);

  /** What a retry counts against {@link WriteAdmission}: it holds a response, but no record. */
  private static final int RETRY_BYTES = 64;

  /**
   * Sessions dated far in the future hardly expire. A client needs one after it has lost a write at
   * a server whose clock was ahead.
   */
  private static final int MAX_FUTURE_SESSIONS = 1024;

  /** Appends a record to the shard. */
  interface RecordSink {
    ShardRecord replicateRecord(@Nullable Receipt receipt, Change change);
  }

  private final ReplicationContext context;
  private final Replica replica;
  private final ShardStorage storage;
  private final RecordSink sink;
  private final ClientSessions pendingSessions;
  private final PendingLogs pendingLogs = new PendingLogs();
  private final PendingResponses responses;
  private final LogExpiry expiry;

  private long nextSessionExpiryNanos;

  /** The storage must have no uncommitted record that changes a log or a session. */
  WriteQueue(ReplicationContext context, Replica replica, RecordSink sink) {
    this.context = context;
    this.replica = replica;
    this.storage = replica.getStorage();
    this.sink = sink;
    this.responses = new PendingResponses(context, replica);
    this.expiry = new LogExpiry(context.loop(), storage);
    this.pendingSessions = ClientSessions.decode(storage.getSessions().encode());
  }

  void submitWrite(long clientId, Write write, Connection connection) {
    long requestId = write.requestId();
    String overload = context.admission().findOverload(responses.getPendingBytes());
    if (overload != null) {
      context.metrics().add(Metric.OVERLOAD_REFUSALS_TOTAL, 1);
      connection.send(new Refusal(requestId, RefusalCode.OVERLOADED, 0, overload));
      return;
    }
    long lastRequestId = pendingSessions.getLastRequestId(clientId);
    ClientSessions.Outcome original =
        requestId <= lastRequestId ? pendingSessions.findOutcome(clientId, requestId) : null;
    if (original != null) {
      LOGGER.debug("Answering a retry from its receipt");
      responses.addResponse(
          write, connection, original.applied(), original.lastEntryNumber(), RETRY_BYTES);
      responses.sendCommittedResponses();
      return;
    }
    long clockMillis = context.loop().getClockMillis();
    Refusal refusal = findRefusal(clientId, write, lastRequestId, clockMillis);
    if (refusal == null) {
      executeWrite(clientId, write, connection, clockMillis);
    } else {
      connection.send(refusal);
    }
  }

  private @Nullable Refusal findRefusal(
      long clientId, Write write, long lastRequestId, long clockMillis) {
    long requestId = write.requestId();
    long horizonMillis = pendingSessions.getHorizonMillis();
    long acceptedMillis = Math.max(clockMillis, horizonMillis);
    long futureMillis = acceptedMillis + context.settings().deduplicationHorizonMillis();
    if (write.createdMillis() < horizonMillis
        || (write.createdMillis() > futureMillis
            && pendingSessions.countOtherSessionsAfter(clientId, futureMillis)
                >= MAX_FUTURE_SESSIONS)) {
      return new Refusal(
          requestId,
          RefusalCode.EXPIRED,
          acceptedMillis,
          "createdMillis=" + write.createdMillis() + " is outside the deduplication horizon");
    }
    if (requestId <= lastRequestId) {
      return new Refusal(
          requestId, RefusalCode.SUPERSEDED, 0, "a later write of this client has been processed");
    }
    if (write.previousId() > lastRequestId) {
      return new Refusal(
          requestId,
          RefusalCode.OUT_OF_ORDER,
          0,
          "an earlier write of this client has not been processed");
    }
    return null;
  }

  private void executeWrite(long clientId, Write write, Connection connection, long clockMillis) {
    LogName name = write.name();
    LogState state = deleteIfExpired(name);
    boolean applied =
        write.condition().isSatisfiedBy(state)
            && write.operation().isApplicableTo(state)
            && hasPredecessorApplied(clientId, write);
    Change change = applied ? write.operation().toChange(name, state, clockMillis) : Change.NONE;
    if (change instanceof LogChange logChange) {
      LogProperties previous = state.properties();
      state = logChange.applyTo(state);
      int propertiesBytes =
          state.properties().equals(previous) ? 0 : state.properties().estimateBytes();
      if (propertiesBytes > Limits.MAX_PROPERTIES_BYTES) {
        String message =
            "log properties bytes="
                + propertiesBytes
                + " exceeds the limit of "
                + Limits.MAX_PROPERTIES_BYTES;
        connection.send(new Refusal(write.requestId(), RefusalCode.INVALID, 0, message));
        return;
      }
      pendingLogs.putState(name, storage.getLastSequence() + 1, state);
    }
    expiry.recordAccess(name, state);
    Receipt receipt =
        new Receipt(
            clientId,
            write.requestId(),
            write.oldestRetainedId(),
            write.createdMillis(),
            applied,
            state.lastEntryNumber());
    ShardRecord record = sink.replicateRecord(receipt, change);
    pendingSessions.applyRecord(record);
    context.metrics().add(Metric.CONFLICTS_TOTAL, applied ? 0 : 1);
    responses.sampleLatency(record.sequence());
    responses.addResponse(
        write, connection, applied, state.lastEntryNumber(), record.estimateBytes());
  }

  /** Returns the state of a log at the pending tail, after deleting the log if it has expired. */
  private LogState deleteIfExpired(LogName name) {
    LogState pendingState = pendingLogs.findState(name);
    LogState state = pendingState == null ? storage.getLogState(name) : pendingState;
    if (expiry.isExpired(name, state)
        && new WriteOperation.Delete().toChange(name, state, 0) instanceof LogChange deletion) {
      LOGGER.debug("Deleting the expired log={}", name);
      state = deletion.applyTo(state);
      long sequence = sink.replicateRecord(null, deletion).sequence();
      pendingLogs.putState(name, sequence, state);
    }
    return state;
  }

  /** Deletes an expired log, and returns whether the log is absent at the pending tail. */
  boolean expireIfDue(LogName name, boolean resetTtl) {
    LogState state = deleteIfExpired(name);
    if (resetTtl) {
      expiry.recordAccess(name, state);
    } else {
      expiry.watchLog(name, state);
    }
    return !state.exists();
  }

  void expireLogs(long nowNanos) {
    expiry.runTimers(nowNanos, this::deleteIfExpired);
  }

  private boolean hasPredecessorApplied(long clientId, Write write) {
    if (write.predecessorId() == 0) {
      return true;
    }
    ClientSessions.Outcome outcome = pendingSessions.findOutcome(clientId, write.predecessorId());
    return outcome != null && outcome.applied();
  }

  void onTick() {
    responses.onTick();
  }

  void sendCommittedResponses() {
    pendingLogs.dropCommitted(storage.getCommitSequence());
    responses.sendCommittedResponses();
  }

  /** Tells the clients of all pending writes to retry at the next primary. */
  void interruptWrites() {
    responses.interruptWrites();
  }

  /**
   * Raises the horizon once per half of its length, if that drops a session. An idle shard writes
   * nothing.
   */
  void expireSessions(long nowNanos) {
    if (nowNanos >= nextSessionExpiryNanos) {
      long lifetimeMillis = context.settings().deduplicationHorizonMillis();
      nextSessionExpiryNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(lifetimeMillis / 2);
      long horizonMillis = context.loop().getClockMillis() - lifetimeMillis;
      if (pendingSessions.hasSessionBefore(horizonMillis)) {
        LOGGER.debug(
            "Expiring the sessions of shard={} before horizonMillis={}",
            replica.getShard(),
            horizonMillis);
        pendingSessions.applyRecord(
            sink.replicateRecord(null, new Change.SessionExpiry(horizonMillis)));
      }
    }
  }
}

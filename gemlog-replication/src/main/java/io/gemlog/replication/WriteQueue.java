package io.gemlog.replication;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.runtime.Connection;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a primary's client writes into records, and answers each when its record has committed.
 *
 * <p>Decisions are made against the pending tail: the committed state with every uncommitted record
 * applied. A conflict is a record too, so no answer depends on state that could still disappear.
 */
final class WriteQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteQueue.class);
  private static final int RETRY_BYTES = 64;

  /** Appends a record to the shard. */
  interface RecordSink {
    ShardRecord replicateRecord(@Nullable Receipt receipt, Change change);
  }

  /** An answer that is due when {@code sequence} commits. */
  private record PendingAnswer(
      long sequence,
      Connection connection,
      long requestId,
      boolean applied,
      long lastEntryNumber,
      int bytes,
      LogName name) {}

  /** The state of a log after its last uncommitted change. */
  private record PendingLog(long sequence, LogState state) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final ShardStorage storage;
  private final RecordSink sink;
  private final ClientSessions pendingSessions;
  private final Map<LogName, PendingLog> pendingLogs = new HashMap<>();
  private final Deque<PendingAnswer> answers = new ArrayDeque<>();
  private final LogExpiry expiry;

  /** The logs in {@link #pendingLogs} whose last change may have no answer that removes them. */
  private final Deque<LogName> pendingExpiries = new ArrayDeque<>();

  private long pendingBytes;
  private long nextExpiryNanos;

  /** The one uncommitted record whose latency is being measured, or 0. */
  private long timedSequence;

  private long timedStartNanos;

  /** The storage must have no uncommitted record that changes a log or a session. */
  WriteQueue(ReplicationContext context, Replica replica, RecordSink sink) {
    this.context = context;
    this.replica = replica;
    this.storage = replica.getStorage();
    this.sink = sink;
    this.expiry = new LogExpiry(context.loop(), storage);
    this.pendingSessions = ClientSessions.decode(storage.getSessions().encode());
  }

  void submitWrite(long clientId, Write write, Connection connection) {
    long requestId = write.requestId();
    if (!context.admission().hasCapacity(pendingBytes)) {
      context.metrics().add(Metric.OVERLOAD_REFUSALS_TOTAL, 1);
      connection.send(
          new Refusal(
              requestId, RefusalCode.OVERLOADED, 0, "the server has too many pending writes"));
      return;
    }
    long lastRequestId = pendingSessions.getLastRequestId(clientId);
    ClientSessions.Outcome original =
        requestId <= lastRequestId ? pendingSessions.findOutcome(clientId, requestId) : null;
    if (original != null) {
      LOGGER.debug("Answering a retry from its receipt");
      addAnswer(write, connection, original.applied(), original.lastEntryNumber(), RETRY_BYTES);
      answerCommittedWrites();
      return;
    }
    long clockMillis = context.loop().getClockMillis();
    Refusal refusal = findRefusal(write, lastRequestId, clockMillis);
    if (refusal == null) {
      executeWrite(clientId, write, connection, clockMillis);
    } else {
      connection.send(refusal);
    }
  }

  private @Nullable Refusal findRefusal(Write write, long lastRequestId, long clockMillis) {
    long requestId = write.requestId();
    long horizonMillis = pendingSessions.getHorizonMillis();
    long acceptedMillis = Math.max(clockMillis, horizonMillis);
    // A timestamp far in the future would keep its session from ever expiring.
    if (write.createdMillis() < horizonMillis
        || write.createdMillis()
            > acceptedMillis + context.settings().deduplicationHorizonMillis()) {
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
      pendingLogs.put(name, new PendingLog(storage.getLastSequence() + 1, state));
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
    if (timedSequence == 0) {
      timedSequence = record.sequence();
      timedStartNanos = context.loop().getNanoTime();
    }
    addAnswer(write, connection, applied, state.lastEntryNumber(), record.estimateBytes());
  }

  /** Returns the state of a log at the pending tail, after deleting the log if it has expired. */
  private LogState deleteIfExpired(LogName name) {
    PendingLog pendingLog = pendingLogs.get(name);
    LogState state = pendingLog == null ? storage.getLogState(name) : pendingLog.state();
    if (expiry.isExpired(name, state)
        && new WriteOperation.Delete().toChange(name, state, 0) instanceof LogChange deletion) {
      state = deletion.applyTo(state);
      long sequence = sink.replicateRecord(null, deletion).sequence();
      pendingLogs.put(name, new PendingLog(sequence, state));
      pendingExpiries.add(name);
    }
    return state;
  }

  /** Returns whether a log that exists in the committed state is absent at the pending tail. */
  boolean expireIfDue(LogName name, boolean resetTtl) {
    LogState state = deleteIfExpired(name);
    if (resetTtl) {
      expiry.recordAccess(name, state);
    }
    return !state.exists();
  }

  void expireLogs(long nowNanos) {
    pendingExpiries.removeIf(this::forgetIfCommitted);
    expiry.runTimers(nowNanos, this::deleteIfExpired);
  }

  private boolean forgetIfCommitted(LogName name) {
    long commitSequence = storage.getCommitSequence();
    return pendingLogs.computeIfPresent(
            name, (_, log) -> log.sequence() <= commitSequence ? null : log)
        == null;
  }

  private boolean hasPredecessorApplied(long clientId, Write write) {
    if (write.predecessorId() == 0) {
      return true;
    }
    ClientSessions.Outcome outcome = pendingSessions.findOutcome(clientId, write.predecessorId());
    return outcome != null && outcome.applied();
  }

  private void addAnswer(
      Write write, Connection connection, boolean applied, long lastEntryNumber, int bytes) {
    answers.add(
        new PendingAnswer(
            storage.getLastSequence(),
            connection,
            write.requestId(),
            applied,
            lastEntryNumber,
            bytes,
            write.name()));
    addPendingBytes(bytes);
  }

  private void addPendingBytes(long bytes) {
    pendingBytes += bytes;
    context.admission().addPendingBytes(bytes);
  }

  void answerCommittedWrites() {
    long commitSequence = storage.getCommitSequence();
    if (timedSequence != 0 && timedSequence <= commitSequence) {
      timedSequence = 0;
      context.metrics().recordCommitLatency(context.loop().getNanoTime() - timedStartNanos);
    }
    int copyCount = replica.getConfiguration().members().size();
    while (!answers.isEmpty() && answers.getFirst().sequence() <= commitSequence) {
      PendingAnswer answer = answers.removeFirst();
      forgetIfCommitted(answer.name());
      addPendingBytes(-answer.bytes());
      context.metrics().add(Metric.SINGLE_COPY_WRITES_TOTAL, copyCount == 1 ? 1 : 0);
      answer
          .connection()
          .send(
              new WriteResult(
                  answer.requestId(), answer.applied(), answer.lastEntryNumber(), copyCount));
    }
  }

  /** Tells the clients of all pending writes to ask the next primary. */
  void interruptWrites() {
    for (PendingAnswer answer : answers) {
      answer
          .connection()
          .send(
              new Refusal(
                  answer.requestId(),
                  RefusalCode.INTERRUPTED,
                  context.view().getIndex(),
                  "the primary changed while the write was pending"));
    }
    addPendingBytes(-pendingBytes);
  }

  /** Raises the horizon now and then, if that drops a session. An idle shard writes nothing. */
  void expireSessions(long nowNanos) {
    if (nowNanos >= nextExpiryNanos) {
      long lifetimeMillis = context.settings().deduplicationHorizonMillis();
      nextExpiryNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(lifetimeMillis / 2);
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

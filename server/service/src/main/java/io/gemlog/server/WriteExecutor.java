package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.Primary;
import io.gemlog.replication.control.ClusterClock;
import io.gemlog.server.HeldWrites.HeldWrite;
import io.gemlog.server.producer.OrderRules;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ClientSessions.Outcome;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a primary's client writes into records, and queues the response to each.
 *
 * <p>Decisions are made against the pending tail: the committed state with every uncommitted record
 * applied. A conflict is a record too, so no response depends on state that could still disappear.
 */
final class WriteExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteExecutor.class);

  /**
   * Sessions dated far in the future hardly expire. A client needs one after it has lost a write at
   * a server whose clock was ahead.
   */
  private static final int MAX_FUTURE_SESSIONS = 1024;

  private enum Stage {
    NEW,
    /**
     * It repeats a write that is being held, and which has passed the tests of its order of calls.
     */
    HELD,
    /** It was held, and must now be decided. */
    RELEASED
  }

  private final ShardServices services;
  private final Primary primary;
  private final ShardStorage storage;
  private final SealedLogs sealedLogs;

  private final ClientSessions pendingSessions;
  private final PendingLogs pendingLogs;

  private final PendingResponses responses;
  private final HeldWrites heldWrites;
  private final TtlRecorder ttlRecorder;
  private final LogExpiry expiry;
  private final SessionClock sessionClock;
  private final EntryClock entryClock;

  private long nextSessionExpiryNanos;

  /** The storage must have no uncommitted record that changes a log or a session. */
  WriteExecutor(
      ShardServices services, Primary primary, SealedLogs sealedLogs, IntSupplier creditBytes) {
    this.services = services;
    this.primary = primary;
    this.sealedLogs = sealedLogs;
    this.storage = primary.getStorage();
    this.pendingLogs = new PendingLogs(services.admission.pendingProperties);
    this.responses = new PendingResponses(services, primary, creditBytes);
    ClusterClock clock = services.clock;
    this.heldWrites = new HeldWrites(services);
    this.pendingSessions = ClientSessions.decode(storage.getSessions().encode());
    this.entryClock = new EntryClock(clock, storage, pendingSessions);
    this.ttlRecorder = new TtlRecorder(services.loop, primary, pendingLogs, entryClock);
    this.expiry =
        new LogExpiry(services.loop, clock, ttlRecorder, storage, services.admission.expiryTimers);
    this.sessionClock =
        new SessionClock(clock, services.loop.getNanoTime(), pendingSessions.getHorizonMillis());
  }

  PendingResponses getResponses() {
    return responses;
  }

  /** Returns whether memory holds all that is needed to process {@code write}. */
  boolean isReady(Write write) {
    boolean needsLastEntry =
        entryClock.readClock()
            && write.operation().entries().count() > 0
            && entryClock.needsLastEntry(write.name(), getPendingState(write.name()));
    return !needsLastEntry && hasProperties(write);
  }

  /** Reads from the disk a part of what {@code write}, which is not ready, needs. */
  void loadState(Write write, ShardStorage.Callback<LogName> callback) {
    if (hasProperties(write)) {
      entryClock.loadLastEntry(write.name(), callback);
    } else {
      storage.loadProperties(write.name(), callback);
    }
  }

  private boolean hasProperties(Write write) {
    return (!write.needsAllProperties() && write.condition().expectedProperties().isEmpty())
        || findWriteState(write) != null;
  }

  /**
   * Returns the pending state of the log with the properties that {@code write} needs, or null if
   * they are on the disk. If it has a partial summary, no uncommitted change has altered them.
   */
  private @Nullable LogState findWriteState(Write write) {
    LogState state = getPendingState(write.name());
    if (!PropertySummary.isPartial(state.properties())
        || (!write.needsAllProperties()
            && PropertySummary.coversCondition(state.properties(), write.condition()))) {
      return state;
    }
    LogProperties committed = storage.findProperties(write.name());
    return committed == null ? null : state.withProperties(committed);
  }

  private LogState getPendingState(LogName name) {
    LogState pendingState = pendingLogs.findState(name);
    return pendingState == null ? sealedLogs.getLogState(name) : pendingState;
  }

  /**
   * Responds to a {@code write} that {@link #isReady} has just accepted, now or when its record
   * commits.
   */
  void processWrite(ClientSession session, Write write) {
    Stage stage = heldWrites.removeEarlierAttempt(session, write) ? Stage.HELD : Stage.NEW;
    if (decideWrite(session, write, stage)) {
      releaseSuccessors(write);
    }
  }

  /** Decides the held writes that {@code applied} has made due, and then those after them. */
  private void releaseSuccessors(Write applied) {
    for (Write last = applied; last != null; ) {
      List<HeldWrite> successors = heldWrites.removeSuccessors(last);
      last = null;
      for (HeldWrite held : successors) {
        if (decideHeldWrite(held)) {
          last = held.write();
        }
      }
    }
  }

  /** Decides the held writes whose predecessors have not arrived in time. */
  void expireHeldWrites(long nowNanos) {
    for (HeldWrite held; (held = heldWrites.pollExpired(nowNanos)) != null; ) {
      if (decideHeldWrite(held)) {
        releaseSuccessors(held.write());
      }
    }
  }

  private boolean decideHeldWrite(HeldWrite held) {
    String delay =
        isReady(held.write())
            ? primary.findAppendDelay()
            : "the state of the log has left the cache";
    if (delay != null) {
      held.session().refuseWrite(held.write(), RefusalCode.UNAVAILABLE, delay);
    }
    return delay == null && decideWrite(held.session(), held.write(), Stage.RELEASED);
  }

  /** Answers, refuses or holds {@code write}, and returns whether this attempt applied it. */
  private boolean decideWrite(ClientSession session, Write write, Stage stage) {
    long clientId = session.getClientId();
    long lastRequestId = pendingSessions.getLastRequestId(clientId);
    boolean passed = stage == Stage.NEW && write.requestId() <= lastRequestId;
    String overload = passed ? null : findSessionOverload(clientId, write);
    if (overload != null) {
      session.refuseWrite(write, RefusalCode.OVERLOADED, overload);
      return false;
    }
    Outcome original = passed ? findOriginalOutcome(clientId, write) : null;
    if (original != null) {
      LOGGER.debug("Answering a retry from its receipt");
      responses.addResponse(
          session,
          write,
          original.applied(),
          original.lastEntryNumber(),
          createsEmptyLog(write),
          /* verdict= */ null,
          /* retry= */ true);
      responses.sendCommittedResponses();
      return false;
    }
    Refusal refusal = findRefusal(clientId, write, passed);
    if (refusal == null
        && stage == Stage.NEW
        && write.previousId() > lastRequestId
        && !heldWrites.containsRequest(clientId, write.previousId())) {
      refusal = createOutOfOrderRefusal(write);
    }
    if (refusal != null) {
      session.send(refusal);
      return false;
    }
    return executeWrite(session, write, /* mayHold= */ stage != Stage.RELEASED);
  }

  /**
   * A later write may have passed a producer's append that a primary held and then lost. That
   * append has no receipt and can no longer get one, so it counts as a conflict.
   */
  private @Nullable Outcome findOriginalOutcome(long clientId, Write write) {
    Outcome outcome = pendingSessions.findOutcome(clientId, write.requestId());
    return outcome == null
            && write.order().producer() != null
            && write.createdMillis() >= pendingSessions.getHorizonMillis()
        ? new Outcome(/* applied= */ false, getPendingState(write.name()).lastEntryNumber())
        : outcome;
  }

  /** A receipt lacks the state of its log, so only this shows a retry that the log had no entry. */
  private static boolean createsEmptyLog(Write write) {
    return write.condition().existence() == WriteCondition.Existence.ABSENT
        && write.operation().entries().count() == 0;
  }

  private @Nullable String findSessionOverload(long clientId, Write write) {
    return services.admission.findSessionOverload(
        pendingSessions.getSizeBytes(),
        pendingSessions.getGrowthBytes(clientId, write.oldestRetainedId()));
  }

  private @Nullable Refusal findRefusal(long clientId, Write write, boolean passed) {
    long requestId = write.requestId();
    long horizonMillis = pendingSessions.getHorizonMillis();
    long acceptedMillis = sessionClock.getMillis();
    long futureMillis = acceptedMillis + services.settings.deduplicationHorizonMillis();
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
    if (passed) {
      return new Refusal(
          requestId, RefusalCode.SUPERSEDED, 0, "a later write of this client has been processed");
    }
    // Final refusals come first, or a pipeline would get one rejection for each round trip.
    if (isSealed(write.name())
        && !sealedLogs.permitsWrite(write, requireNonNull(findWriteState(write)))) {
      return sealedLogs.createRefusal(requestId, write.name());
    }
    return primary.getFullDisks().findRefusal(write, primary.getConfiguration());
  }

  /** A lack of capacity is reported at once, as that of disk space is. */
  private Refusal createOutOfOrderRefusal(Write write) {
    LogState state = getPendingState(write.name());
    String exhaustion =
        write.operation() instanceof WriteOperation.Append
                && write.operation().toChange(write.name(), state, 0)
                    instanceof LogChange.Append append
            ? services.admission.findExhaustedCapacity(primary, append, state)
            : null;
    if (exhaustion != null) {
      return new Refusal(write.requestId(), RefusalCode.STORAGE_FULL, 0, exhaustion);
    }
    String excess = findExcessProperties(write);
    return excess != null
        ? new Refusal(write.requestId(), RefusalCode.OUT_OF_ORDER, 1, excess)
        : new Refusal(
            write.requestId(),
            RefusalCode.OUT_OF_ORDER,
            0,
            "an earlier write of this client has not been processed");
  }

  /**
   * Returns why {@code write} would exceed the limit of properties if it were the next, or null.
   */
  private @Nullable String findExcessProperties(Write write) {
    LogState state = findWriteState(write);
    return state != null
            && write.order().isEmpty()
            && write.operation() instanceof WriteOperation.Append
            && write.condition().isSatisfiedBy(state)
            && write.operation().isApplicableTo(state)
            && !expiry.isExpired(write.name(), state)
            && write.operation().toChange(write.name(), state, 0) instanceof LogChange.Append append
        ? LogLimits.findExcessProperties(
            append, state.properties(), append.applyTo(state).properties())
        : null;
  }

  /** Returns whether {@code write} was applied. */
  private boolean executeWrite(ClientSession session, Write write, boolean mayHold) {
    long clientId = session.getClientId();
    LogName name = write.name();
    boolean sealed = isSealed(name);
    LogState state = sealed ? getPendingState(name) : deleteIfExpired(name);
    if (PropertySummary.isPartial(state.properties())) {
      state = requireNonNull(findWriteState(write));
    }
    boolean applied =
        write.condition().isSatisfiedBy(state)
            && write
                .condition()
                .identity()
                .matchesBranch(primary.getConfiguration().recoveries().lineage().branchId())
            && write.operation().isApplicableTo(state)
            && hasPredecessorApplied(clientId, write);
    WriteOperation operation = applied ? write.operation() : null;
    OrderVerdict verdict = null;
    if (!write.order().isEmpty() && write.operation() instanceof WriteOperation.Append append) {
      OrderRules rules = new OrderRules(write.order(), state);
      verdict = rules.findVerdict(write.condition(), applied);
      if (verdict != null
          && verdict.isEarly()
          && mayHold
          && heldWrites.tryHoldWrite(session, write)) {
        LOGGER.debug("Holding an append for an earlier sequence");
        return false;
      }
      applied = verdict == null;
      operation = verdict == null ? rules.addUpdates(append) : rules.findSideEffect(verdict);
    }
    Change change =
        operation == null
            ? Change.NONE
            : operation.toChange(name, state, entryClock.getTimestampMillis(name, state));
    boolean resetTtl =
        applied || (verdict != null && verdict.cause() == OrderVerdict.Cause.DUPLICATE);
    if (sealed && applied) {
      change = new LogChange.Reset(name, sealedLogs.getDeletedState(name));
    } else if (change instanceof LogChange.Reset reset) {
      change = LogChange.Trim.shortenReset(reset, state);
    }
    if (change instanceof LogChange logChange) {
      LogState previous = state;
      state = logChange.applyTo(previous);
      Refusal refusal = findExceededLimit(write.requestId(), logChange, previous, state);
      if (refusal != null) {
        session.send(refusal);
        return false;
      }
      ttlRecorder.prepareChange(state);
      if (!previous.exists()) {
        storeCreatedAfter(name, previous);
      }
      pendingLogs.putState(name, storage.getLastSequence() + 1, state);
    } else if (resetTtl) {
      ttlRecorder.recordWriteWithoutChange(name, state);
    }
    updateExpiry(name, state, resetTtl);
    Receipt receipt =
        new Receipt(
            clientId,
            write.requestId(),
            write.oldestRetainedId(),
            write.createdMillis(),
            applied,
            state.lastEntryNumber());
    ShardRecord record = primary.appendRecord(receipt, change);
    pendingSessions.applyRecord(record);
    services.metrics.add(Metric.CONFLICTS_TOTAL, applied ? 0 : 1);
    responses.addResponse(
        session,
        write,
        applied,
        state.lastEntryNumber(),
        state.createdAfter() == state.lastEntryNumber(),
        verdict,
        /* retry= */ false);
    return applied;
  }

  /**
   * An append takes {@link LogState#createdAfter} from the stored delete. A name that an accepted
   * loss or format 2 has deleted gets another delete first.
   */
  private void storeCreatedAfter(LogName name, LogState deleted) {
    if (deleted.createdAfter() > 0
        && pendingLogs.findState(name) == null
        && !storage.getLogState(name).equals(deleted)) {
      primary.appendRecord(null, new LogChange.Reset(name, deleted));
    }
  }

  private boolean isSealed(LogName name) {
    return sealedLogs.isSealed(name) && pendingLogs.findState(name) == null;
  }

  private @Nullable Refusal findExceededLimit(
      long requestId, LogChange change, LogState before, LogState after) {
    if (change instanceof LogChange.Append append) {
      String excess =
          LogLimits.findExcessProperties(append, before.properties(), after.properties());
      if (excess != null) {
        return new Refusal(requestId, RefusalCode.INVALID, 0, excess);
      }
      String exhaustion = services.admission.findExhaustedCapacity(primary, append, before);
      if (exhaustion != null) {
        return new Refusal(requestId, RefusalCode.STORAGE_FULL, 0, exhaustion);
      }
    }
    String overload = pendingLogs.findOverload(change.name(), after);
    return overload == null ? null : new Refusal(requestId, RefusalCode.OVERLOADED, 0, overload);
  }

  /** Returns the state of a log at the pending tail, after deleting the log if it has expired. */
  private LogState deleteIfExpired(LogName name) {
    LogState state = getPendingState(name);
    if (expiry.isExpired(name, state)
        && new WriteOperation.Delete().toChange(name, state, 0) instanceof LogChange deletion) {
      LOGGER.debug("Deleting the expired log={}", name);
      state = deletion.applyTo(state);
      long sequence = primary.appendRecord(null, deletion).sequence();
      pendingLogs.putState(name, sequence, state);
    }
    return state;
  }

  /** Notes a read of a log that can expire. Returns why it must await a commit, or null. */
  @Nullable String findReadDelay(LogName name, boolean resetTtl) {
    LogState state = deleteIfExpired(name);
    updateExpiry(name, state, resetTtl);
    if (!state.exists()) {
      return "log=" + name + " has expired, and its deletion is not yet committed";
    }
    return !resetTtl || ttlRecorder.recordRead(name, state)
        ? null
        : "the restart of the TTL of log=" + name + " is not yet committed";
  }

  private void updateExpiry(LogName name, LogState state, boolean resetTtl) {
    if (resetTtl) {
      expiry.recordAccess(name, state);
    } else {
      expiry.watchLog(name, state);
    }
  }

  void expireLogs(long nowNanos) {
    ttlRecorder.onTick();
    expiry.runTimers(
        nowNanos, name -> isSealed(name) ? LogState.NEVER_WRITTEN : deleteIfExpired(name));
  }

  private boolean hasPredecessorApplied(long clientId, Write write) {
    if (write.predecessorId() == 0) {
      return true;
    }
    Outcome outcome = pendingSessions.findOutcome(clientId, write.predecessorId());
    return outcome != null && outcome.applied();
  }

  void sendCommittedResponses() {
    pendingLogs.dropCommitted(storage.getCommitSequence());
    responses.sendCommittedResponses();
  }

  /** Tells the clients of all pending writes to retry at the next primary. */
  void interruptWrites() {
    responses.interruptWrites();
    for (HeldWrite held; (held = heldWrites.pollExpired(Long.MAX_VALUE)) != null; ) {
      held.session().redirectRequest(held.write().requestId());
    }
    expiry.releaseTimers();

    pendingLogs.dropCommitted(Long.MAX_VALUE);
  }

  /**
   * Raises the horizon once per half of its length, if that drops a session. An idle shard writes
   * nothing.
   */
  void expireSessions(long nowNanos) {
    sessionClock.advanceTime(nowNanos, pendingSessions.getHorizonMillis());
    if (nowNanos >= nextSessionExpiryNanos) {
      long lifetimeMillis = services.settings.deduplicationHorizonMillis();
      nextSessionExpiryNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(lifetimeMillis / 2);
      long horizonMillis = sessionClock.getMillis() - lifetimeMillis;
      if (pendingSessions.hasSessionBefore(horizonMillis)) {
        LOGGER.debug(
            "Expiring the sessions of shard={} before horizonMillis={}",
            primary.getConfiguration().shard(),
            horizonMillis);
        pendingSessions.applyRecord(
            primary.appendRecord(null, new Change.SessionExpiry(horizonMillis)));
      }
    }
  }
}

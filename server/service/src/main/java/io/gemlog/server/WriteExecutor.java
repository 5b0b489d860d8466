package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.WriterFence;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.replication.Primary;
import io.gemlog.server.HeldWrites.HeldWrite;
import io.gemlog.server.producer.OrderRules;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ClientSessions.Outcome;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a primary's client writes into records, and queues the response to each.
 *
 * <p>Decisions are made against the {@link PendingTail}. A conflict is a record too, so no response
 * depends on state that could still disappear.
 */
final class WriteExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteExecutor.class);

  private enum Stage {
    NEW,
    /** A retry of a write that is being held. */
    HELD,
    /** It was held, and must now be decided. */
    RELEASED
  }

  private final ShardServices services;
  private final Primary primary;
  private final SealedLogs sealedLogs;
  private final ClientSessions pendingSessions;
  private final SessionLimits sessionLimits;
  private final PendingTail tail;
  private final PendingResponses responses;
  private final HeldWrites heldWrites;

  /** The storage must have no uncommitted record that changes a log or a session. */
  WriteExecutor(
      ShardServices services, Primary primary, SealedLogs sealedLogs, IntSupplier creditBytes) {
    this.services = services;
    this.primary = primary;
    this.sealedLogs = sealedLogs;
    this.pendingSessions = ClientSessions.decode(primary.getStorage().getSessions().encode());
    this.sessionLimits = new SessionLimits(services, primary, pendingSessions);
    this.tail = new PendingTail(services, primary, sealedLogs, pendingSessions);
    this.responses = new PendingResponses(services, primary, creditBytes);
    this.heldWrites = new HeldWrites(services);
  }

  PendingTail getTail() {
    return tail;
  }

  SessionLimits getSessionLimits() {
    return sessionLimits;
  }

  PendingResponses getResponses() {
    return responses;
  }

  /**
   * Responds to a {@code write} that {@link PendingTail#isReady} has just accepted, now or when its
   * record commits.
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
        tail.isReady(held.write())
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
    String overload = passed ? null : sessionLimits.findSessionOverload(clientId, write);
    if (overload != null) {
      session.refuseWrite(write, RefusalCode.OVERLOADED, overload);
      return false;
    }
    Outcome original = passed ? findOriginalOutcome(clientId, write) : null;
    if (original != null) {
      LOGGER.debug("Answering a retry from its receipt");
      LogState state = tail.getPendingState(write.name());
      // An append with an order may have been a duplicate, which its repetition shows.
      boolean fenced = !original.applied() && write.order().isEmpty() && write.isFencedBy(state);
      responses.addResponse(
          session,
          write,
          original.applied(),
          original.lastEntryNumber(),
          createsEmptyLog(write),
          state.firstEntryNumber(),
          /* verdict= */ null,
          fenced ? state.getWriterEpoch() : null,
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
        ? new Outcome(/* applied= */ false, tail.getPendingState(write.name()).lastEntryNumber())
        : outcome;
  }

  /** A receipt lacks the state of its log, so only this shows a retry that the log had no entry. */
  private static boolean createsEmptyLog(Write write) {
    return write.condition().existence() == WriteCondition.Existence.ABSENT
        && write.operation().entries().count() == 0;
  }

  private @Nullable Refusal findRefusal(long clientId, Write write, boolean passed) {
    Refusal expired = sessionLimits.findExpiredRefusal(clientId, write);
    if (expired != null) {
      return expired;
    }
    long requestId = write.requestId();
    if (passed) {
      return new Refusal(
          requestId, RefusalCode.SUPERSEDED, 0, "a later write of this client has been processed");
    }
    // Final refusals come first, or a pipeline would get one rejection for each round trip.
    if (tail.isSealed(write.name())
        && !sealedLogs.permitsWrite(write, requireNonNull(tail.findWriteState(write)))) {
      return sealedLogs.createRefusal(requestId, write.name());
    }
    return primary.getFullDisks().findRefusal(write, primary.getConfiguration());
  }

  /** A lack of capacity is reported at once, as that of disk space is. */
  private Refusal createOutOfOrderRefusal(Write write) {
    LogState state = tail.getPendingState(write.name());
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
    LogState state = tail.findWriteState(write);
    return state != null
            && write.order().isEmpty()
            && write.operation() instanceof WriteOperation.Append
            && write.condition().isSatisfiedBy(state)
            && !write.isFencedBy(state)
            && write.operation().isApplicableTo(state)
            && !tail.isExpired(write.name(), state)
            && write.operation().toChange(write.name(), state, 0) instanceof LogChange.Append append
        ? LogLimits.findExcessProperties(
            append, state.properties(), append.applyTo(state).properties())
        : null;
  }

  /** Returns whether {@code write} was applied. */
  private boolean executeWrite(ClientSession session, Write write, boolean mayHold) {
    long clientId = session.getClientId();
    LogName name = write.name();
    boolean sealed = tail.isSealed(name);
    LogState state = tail.prepareState(write);
    boolean fenced = !sealed && write.isFencedBy(state);
    boolean applied =
        !fenced
            && write.condition().isSatisfiedBy(state)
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
      fenced &= verdict != null && verdict.cause() != OrderVerdict.Cause.DUPLICATE;
      if (verdict != null
          && !fenced
          && verdict.isEarly()
          && mayHold
          && heldWrites.tryHoldWrite(session, write)) {
        LOGGER.debug("Holding an append for an earlier sequence");
        return false;
      }
      applied = verdict == null;
      if (!fenced) {
        operation = verdict == null ? rules.addUpdates(append) : rules.findSideEffect(verdict);
      }
    }
    List<LogChange> slotChanges = List.of();
    SnapshotRules.Decision decision = applied ? decideSnapshot(write, state) : null;
    String violation = decision != null ? decision.excess() : findForbiddenUpdate(write, state);
    if (violation != null) {
      session.refuseWrite(write, RefusalCode.INVALID, violation);
      return false;
    }
    if (decision != null) {
      applied = decision.applied();
      operation = decision.operation();
      slotChanges = decision.slotChanges();
    } else if (operation instanceof WriteOperation.Delete) {
      slotChanges = tail.createSlotDeletes(name, state);
    }
    Change change =
        operation == null
            ? Change.NONE
            : operation.toChange(name, state, tail.getTimestampMillis(name, state));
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
      if (refusal == null && !slotChanges.isEmpty()) {
        LogChange slotChange = slotChanges.getLast();
        refusal =
            findFullIndex(
                write.requestId(), slotChange, tail.getSlots().getState(slotChange.name()));
      } else if (refusal == null && !state.exists() && operation instanceof WriteOperation.Fence) {
        // The fence of an absent log takes as much of the index as an append would.
        var append = new LogChange.Append(name, 1, 0, EntryBatch.EMPTY, state.properties());
        refusal = findFullIndex(write.requestId(), append, previous);
      }
      if (refusal != null) {
        session.send(refusal);
        return false;
      }
      tail.recordChange(name, previous, state, resetTtl);
    } else {
      tail.recordWriteWithoutChange(name, state, resetTtl);
    }
    Receipt receipt =
        new Receipt(
            clientId,
            write.requestId(),
            write.oldestRetainedId(),
            write.createdMillis(),
            applied,
            state.lastEntryNumber());
    ShardRecord record = tail.appendRecord(receipt, change, slotChanges);
    pendingSessions.applyRecord(record);
    services.metrics.add(Metric.CONFLICTS_TOTAL, applied ? 0 : 1);
    responses.addResponse(
        session,
        write,
        applied,
        state.lastEntryNumber(),
        state.createdAfter() == state.lastEntryNumber(),
        state.firstEntryNumber(),
        verdict,
        fenced ? state.getWriterEpoch() : null,
        /* retry= */ false);
    return applied;
  }

  /** Returns null unless {@code write} stores or discards a snapshot. */
  private SnapshotRules.@Nullable Decision decideSnapshot(Write write, LogState state) {
    if (write.operation() instanceof WriteOperation.PutSnapshot put) {
      return new SnapshotRules(tail.getSlots(), write.name(), state)
          .decidePut(put, services.clock.getMillis());
    }
    return write.operation() instanceof WriteOperation.DiscardSnapshot discard
        ? new SnapshotRules(tail.getSlots(), write.name(), state).decideDiscard(discard.id())
        : null;
  }

  private static @Nullable String findForbiddenUpdate(Write write, LogState state) {
    if (!(write.operation() instanceof WriteOperation.Append append)
        || append.propertyUpdates().isEmpty()) {
      return null;
    }
    return WriterFence.isUpdatedBy(append.propertyUpdates())
        ? "only a fence changes property=" + WriterFence.KEY
        : new SnapshotCatalog(state.properties()).findForbiddenUpdate(append.propertyUpdates());
  }

  private @Nullable Refusal findFullIndex(long requestId, LogChange change, LogState before) {
    String exhaustion =
        change instanceof LogChange.Append append
            ? services.admission.findExhaustedCapacity(primary, append, before)
            : null;
    return exhaustion == null
        ? null
        : new Refusal(requestId, RefusalCode.STORAGE_FULL, 0, exhaustion);
  }

  private @Nullable Refusal findExceededLimit(
      long requestId, LogChange change, LogState before, LogState after) {
    if (change instanceof LogChange.Append append) {
      String excess =
          LogLimits.findExcessProperties(append, before.properties(), after.properties());
      if (excess != null) {
        return new Refusal(requestId, RefusalCode.INVALID, 0, excess);
      }
      Refusal exhaustion = findFullIndex(requestId, append, before);
      if (exhaustion != null) {
        return exhaustion;
      }
    }
    String overload = tail.findOverload(change.name(), after);
    return overload == null ? null : new Refusal(requestId, RefusalCode.OVERLOADED, 0, overload);
  }

  private boolean hasPredecessorApplied(long clientId, Write write) {
    if (write.predecessorId() == 0) {
      return true;
    }
    Outcome outcome = pendingSessions.findOutcome(clientId, write.predecessorId());
    return outcome != null && outcome.applied();
  }

  void sendCommittedResponses() {
    tail.dropCommitted();
    responses.sendCommittedResponses();
  }

  /** Tells the clients of all pending writes to retry at the next primary. */
  void interruptWrites() {
    responses.interruptWrites();
    for (HeldWrite held; (held = heldWrites.pollExpired(Long.MAX_VALUE)) != null; ) {
      held.session().redirectRequest(held.write().requestId());
    }
    tail.releaseMemory();
  }
}

package io.gemlog.server;

import static io.gemlog.protocol.Checks.checkState;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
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
import io.gemlog.server.StagingRules.Plan;
import io.gemlog.server.producer.OrderRules;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ClientSessions.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the next write of a client into a record: it tests the fence, the condition and the order
 * against the {@link PendingTail}. A conflict is a record too, so no response depends on state that
 * could still disappear. Owned by the loop.
 */
final class WriteApplier {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteApplier.class);

  private final ShardServices services;
  private final Primary primary;
  private final SealedLogs sealedLogs;
  private final ClientSessions pendingSessions;
  private final PendingTail tail;
  private final WriteLimits limits;
  private final PendingResponses responses;
  private final HeldWrites heldWrites;
  private final StagingRules stagingRules;

  WriteApplier(
      ShardServices services,
      Primary primary,
      SealedLogs sealedLogs,
      ClientSessions pendingSessions,
      PendingTail tail,
      WriteLimits limits,
      PendingResponses responses,
      HeldWrites heldWrites) {
    this.services = services;
    this.primary = primary;
    this.sealedLogs = sealedLogs;
    this.pendingSessions = pendingSessions;
    this.tail = tail;
    this.limits = limits;
    this.responses = responses;
    this.heldWrites = heldWrites;
    this.stagingRules = new StagingRules(tail, limits);
  }

  /**
   * Refuses {@code write}, holds it if {@code mayHold}, or appends its record and queues its
   * response. Returns whether it was applied.
   */
  boolean applyWrite(ClientSession session, Write write, boolean mayHold) {
    long clientId = session.getClientId();
    LogName name = write.name();
    boolean sealed = tail.isSealed(name);
    LogState stored = tail.prepareState(write);
    LogState state = StagingRules.selectState(write, stored);
    boolean fenced = !sealed && write.isFencedBy(state);
    boolean applied =
        !fenced
            && write.condition().isSatisfiedBy(state)
            && write
                .condition()
                .identity()
                .matchesBranch(primary.getConfiguration().recoveries().lineage().branchId())
            && StagingRules.isApplicable(write.operation(), state, stored)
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
      if (applied && state.lastEntryNumber() != stored.lastEntryNumber()) {
        rules = new OrderRules(write.order(), StagingRules.addUsedNumbers(state, stored));
      }
      if (!fenced) {
        operation = verdict == null ? rules.addUpdates(append) : rules.findSideEffect(verdict);
      }
    }
    if (operation instanceof WriteOperation.PutSnapshot && !tail.getSlots().tryLoadFreeSlot(name)) {
      session.refuseWrite(
          write, RefusalCode.UNAVAILABLE, ClientSession.describeUnreadableState(name));
      return false;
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
      slotChanges = tail.createSlotDeletes(name, stored);
    }
    boolean resetTtl =
        applied || (verdict != null && verdict.cause() == OrderVerdict.Cause.DUPLICATE);
    Plan plan;
    if (sealed && applied) {
      plan = new Plan(null, stored, new LogChange.Reset(name, sealedLogs.getDeletedState(name)));
    } else if (operation == null) {
      plan = new Plan(null, stored, Change.NONE);
    } else {
      plan = stagingRules.planChange(operation, name, state, stored);
    }
    Change change = plan.change();
    if (change instanceof LogChange logChange) {
      LogState result = logChange.applyTo(plan.previous());
      checkState(
          !(operation instanceof WriteOperation.Delete && result.exists()),
          "a delete leaves its log");
      Refusal refusal = limits.findChangeRefusal(write, logChange, slotChanges, stored, result);
      if (refusal != null) {
        session.refuseInOrder(primary.getConfiguration().shard(), refusal);
        return false;
      }
      // The write is decided, and nothing has changed so far.
      if (plan.preparation() != null) {
        tail.appendReset(plan.preparation(), stored);
      }
      tail.recordChange(logChange, plan.previous(), result, resetTtl);
      stored = result;
    } else {
      tail.recordWriteWithoutChange(name, stored, resetTtl && state.exists());
    }
    // A fork learns from its conflict where to continue.
    state =
        write.operation() instanceof WriteOperation.Fork
            ? stored
            : ForkProperties.hideIfStaged(stored);
    Receipt receipt = WriteIdRules.createReceipt(clientId, write, applied, state);
    ShardRecord record = tail.appendRecord(receipt, change, slotChanges);
    pendingSessions.applyRecord(record);
    services.metrics.add(Metric.CONFLICTS_TOTAL, applied ? 0 : 1);
    responses.addResponse(
        session,
        write,
        applied,
        state.lastEntryNumber(),
        receipt.atLogStart(),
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
          .decidePut(put, services.clock.getLatestMillis());
    }
    return write.operation() instanceof WriteOperation.DiscardSnapshot discard
        ? new SnapshotRules(tail.getSlots(), write.name(), state).decideDiscard(discard.id())
        : null;
  }

  private @Nullable String findForbiddenUpdate(Write write, LogState state) {
    if (write.operation() instanceof WriteOperation.Fork fork
        && !limits.coversEntryNumber(fork.firstEntryNumber())) {
      return "firstEntryNumber=" + fork.firstEntryNumber() + " of the fork is too high";
    }
    LogProperties updates = write.operation().propertyUpdates();
    if (updates.isEmpty()) {
      return null;
    }
    if (ForkProperties.hasStagedKey(updates)) {
      return "only a fork changes property=" + ForkProperties.STAGED;
    }
    return WriterFence.isUpdatedBy(updates)
        ? "only a fence changes property=" + WriterFence.KEY
        : new SnapshotCatalog(state.properties()).findForbiddenUpdate(updates);
  }

  private boolean hasPredecessorApplied(long clientId, Write write) {
    if (write.predecessorId() == 0) {
      return true;
    }
    Outcome outcome = pendingSessions.findOutcome(clientId, write.predecessorId());
    return outcome != null && outcome.applied();
  }
}

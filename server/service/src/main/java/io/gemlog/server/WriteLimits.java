package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.replication.Primary;
import io.gemlog.server.producer.OrderRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the refusal of a write for which its log, its shard or a server has no capacity. A refused
 * write has no record. Owned by the loop.
 */
final class WriteLimits {
  private final ShardServices services;
  private final Primary primary;
  private final SealedLogs sealedLogs;
  private final PendingTail tail;

  WriteLimits(ShardServices services, Primary primary, SealedLogs sealedLogs, PendingTail tail) {
    this.services = services;
    this.primary = primary;
    this.sealedLogs = sealedLogs;
    this.tail = tail;
  }

  /** Returns a refusal that does not depend on the client's earlier writes, or null. */
  @Nullable Refusal findUnconditionalRefusal(Write write) {
    if (tail.isSealed(write.name())
        && !sealedLogs.permitsWrite(write, requireNonNull(tail.findWriteState(write)))) {
      return sealedLogs.createRefusal(write.requestId(), write.name());
    }
    Refusal refusal = primary.getFullDisks().findRefusal(write, primary.getConfiguration());
    return refusal == null || isBehindOrder(write) ? null : refusal;
  }

  /**
   * Returns whether the log has passed the position of {@code write}. Its verdict then changes no
   * log, and a refusal for capacity would suggest that the original append is not stored.
   */
  private boolean isBehindOrder(Write write) {
    LogState stored = write.order().isEmpty() ? null : tail.findWriteState(write);
    if (stored == null
        || !(write.operation() instanceof WriteOperation.Append)
        || tail.isExpired(write.name(), stored)) {
      return false;
    }
    OrderVerdict verdict =
        new OrderRules(write.order(), StagingRules.selectState(write, stored))
            .findVerdict(write.condition(), /* applicable= */ true);
    return verdict != null && !verdict.isEarly();
  }

  /** Returns whether a quota limits the number of logs that include {@code name}. */
  boolean countsLogs(LogName name) {
    return services.tenants.getLimits().countsLogs(name);
  }

  /** Returns whether a salvage of this shard would continue a lost log above its number. */
  boolean coversEntryNumber(long entryNumber) {
    long gapCount = RecoveryHistory.countGaps(entryNumber);
    return gapCount == 0 || gapCount <= RecoveryHistory.countUsedGaps(services.view);
  }

  /** A lack of capacity is reported at once, as that of disk space is. */
  Refusal createOutOfOrderRefusal(Write write) {
    LogState state = tail.getPendingState(write.name());
    Refusal exhaustion =
        write.operation() instanceof WriteOperation.Append
                && write.operation().toChange(write.name(), state, 0) instanceof LogChange change
            ? findFullIndex(write.requestId(), change, state, /* applies= */ false)
            : null;
    if (exhaustion != null && !isBehindOrder(write)) {
      return exhaustion;
    }
    String excess = findExcessProperties(write);
    return excess != null
        ? new Refusal(
            write.requestId(), RefusalCode.OUT_OF_ORDER, Refusal.PROPERTIES_LIMIT_EXCEEDED, excess)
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

  /**
   * Returns why {@code write} must not make {@code change}, which turns the state {@code before}
   * into {@code after}, together with {@code slotChanges}, or null.
   */
  @Nullable Refusal findChangeRefusal(
      Write write, LogChange change, List<LogChange> slotChanges, LogState before, LogState after) {
    long requestId = write.requestId();
    // The fence of an absent log takes as much of the index as an append would.
    LogChange growth =
        !after.exists() && write.operation() instanceof WriteOperation.Fence
            ? new LogChange.Append(write.name(), 1, 0, EntryBatch.EMPTY, after.properties())
            : change;
    Refusal refusal =
        growth instanceof LogChange.Append append
            ? services.tenants.getLimits().findRefusal(write, append, slotChanges, before)
            : null;
    if (refusal == null) {
      refusal = findExceededLimit(requestId, growth, before, after);
    }
    if (refusal != null || slotChanges.isEmpty()) {
      return refusal;
    }
    LogChange slotChange = slotChanges.getLast();
    LogState slotState = tail.getSlots().getState(slotChange.name());
    return findFullIndex(requestId, slotChange, slotState, /* applies= */ true);
  }

  private @Nullable Refusal findExceededLimit(
      long requestId, LogChange change, LogState before, LogState after) {
    if (change instanceof LogChange.Append append) {
      String excess =
          LogLimits.findExcessProperties(append, before.properties(), after.properties());
      if (excess != null) {
        return new Refusal(requestId, RefusalCode.INVALID, 0, excess);
      }
      Refusal exhaustion = findFullIndex(requestId, append, before, /* applies= */ true);
      if (exhaustion != null) {
        return exhaustion;
      }
    }
    String overload = tail.findOverload(change.name(), after);
    return overload == null ? null : new Refusal(requestId, RefusalCode.OVERLOADED, 0, overload);
  }

  private @Nullable Refusal findFullIndex(
      long requestId, LogChange change, LogState before, boolean applies) {
    String exhaustion =
        change instanceof LogChange.Append append
            ? services.admission.findExhaustedCapacity(primary, append, before, applies)
            : null;
    return exhaustion == null
        ? null
        : new Refusal(requestId, RefusalCode.STORAGE_FULL, 0, exhaustion);
  }
}

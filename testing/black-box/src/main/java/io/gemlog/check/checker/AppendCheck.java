package io.gemlog.check.checker;

import io.gemlog.check.checker.EntryAssignment.AppliedAppend;
import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Outcome.Slice;
import io.gemlog.check.history.Request.Append;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Checks the effect of each append to one log against its request and its outcome. */
record AppendCheck(LogHistory log, EntryAssignment assignment) {
  /** As documented. The product's constant would hide a change of the limit. */
  static final int MAX_BATCH_ENTRIES = 1 << 20;

  void checkAppends() {
    Map<Integer, Operation> previousAppends = new HashMap<>();
    for (Operation operation : log.operations()) {
      if (operation.request() instanceof Append append) {
        checkAppend(operation, append, previousAppends.put(operation.clientId(), operation));
      }
    }
    log.findFinalState()
        .ifPresentOrElse(
            state -> {
              checkDurability(state);
              checkDensity(state);
            },
            () -> log.addViolation(Promise.RECOVERY, "the final read failed"));
  }

  private void checkAppend(Operation operation, Append append, @Nullable Operation previous) {
    if (append.entryCount() > MAX_BATCH_ENTRIES
        && !(operation.outcome() instanceof Outcome.Rejected)) {
      log.addViolation(Promise.BATCH_LIMIT, "%s was not rejected", operation);
    }
    if (operation.outcome() instanceof Outcome.Conflict(long lastEntryNumber)
        && lastEntryNumber == append.expectedLastEntryNumber()
        && !(append.chained() && previous != null && !isAcknowledged(previous))) {
      log.addViolation(Promise.CONDITION, "the condition of %s was true", operation);
    }
    AppliedAppend applied = assignment.findApplied(operation);
    if (applied == null) {
      return;
    }
    if (operation.isRefused()) {
      log.addViolation(Promise.REFUSAL_HAS_NO_EFFECT, "%s took effect", applied);
    }
    if (append.isConditional()
        && applied.firstEntryNumber() != append.expectedLastEntryNumber() + 1) {
      log.addViolation(Promise.CONDITION, "the condition of %s was false", applied);
    }
    if (append.chained() && previous != null && !mayDirectlyPrecede(previous, applied)) {
      log.addViolation(Promise.PIPELINE_PREFIX, "%s does not follow %s", applied, previous);
    }
  }

  /** An entry with an unknown outcome may have been trimmed before any reader saw it. */
  private boolean mayDirectlyPrecede(Operation previous, AppliedAppend applied) {
    AppliedAppend before = assignment.findByEntryNumber(applied.firstEntryNumber() - 1);
    return before == null ? isUnresolved(previous) : before.operation().equals(previous);
  }

  private void checkDurability(Slice state) {
    Map<Long, Long> finalValues = new HashMap<>();
    for (Slice slice : log.getFinalSlices()) {
      for (ObservedEntry entry : slice.entries()) {
        finalValues.put(entry.number(), entry.value());
      }
    }
    for (Operation operation : log.operations()) {
      if (operation.request() instanceof Append append
          && operation.outcome() instanceof Outcome.Duplicate(long last)) {
        AppliedAppend applied = assignment.findApplied(operation);
        if (applied == null
            || applied.getLastEntryNumber() > last
            || (applied.firstEntryNumber() >= state.firstEntryNumber()
                && finalValues.getOrDefault(applied.firstEntryNumber(), ObservedEntry.CORRUPT)
                    != append.firstValue())) {
          log.addViolation(Promise.DURABILITY, "the final read lacks the entry of %s", operation);
        }
      }
      if (operation.request() instanceof Append append
          && operation.outcome() instanceof Outcome.Acknowledged(long first, long last, _)) {
        for (long number = Math.max(first, state.firstEntryNumber()); number <= last; number++) {
          long expectedValue = append.firstValue() + number - first;
          if (finalValues.getOrDefault(number, ObservedEntry.CORRUPT) != expectedValue) {
            log.addViolation(
                Promise.DURABILITY, "the final read lacks entry %d of %s", number, operation);
          }
        }
      }
    }
  }

  /** Only appends with unknown outcomes can account for numbers at which nobody saw an entry. */
  private void checkDensity(Slice state) {
    long unassignedCount =
        LongStream.rangeClosed(1, state.lastEntryNumber())
            .filter(number -> assignment.findByEntryNumber(number) == null)
            .count();
    long unresolvedCount = 0;
    for (Operation operation : log.operations()) {
      if (operation.request() instanceof Append append && isUnresolved(operation)) {
        unresolvedCount += append.entryCount();
      }
    }
    if (unassignedCount > unresolvedCount) {
      log.addViolation(
          Promise.DENSE_NUMBERS,
          "unassignedCount=%d of entry numbers exceeds unresolvedCount=%d of appended entries",
          unassignedCount,
          unresolvedCount);
    }
  }

  private boolean isUnresolved(Operation operation) {
    return !operation.isRefused() && assignment.findApplied(operation) == null;
  }

  private static boolean isAcknowledged(Operation operation) {
    return operation.outcome() instanceof Outcome.Acknowledged;
  }
}

package io.gemlog.check.checker;

import io.gemlog.check.checker.UnknownDeletes.Removal;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Outcome.Acknowledged;
import io.gemlog.check.history.Outcome.Conflict;
import io.gemlog.check.history.Outcome.Slice;
import io.gemlog.check.history.Request;
import io.gemlog.check.history.SubscriptionTrace;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Checks that entries of one log disappear only by a trim or a delete, and never return. */
final class RemovalCheck {
  private final LogHistory log;
  private final UnknownDeletes unknownDeletes;
  private final MonotonicCounter firstEntryNumber = new MonotonicCounter();

  /** The same number, with the last entry number as its time: a delete precedes later entries. */
  private final MonotonicCounter firstEntryNumberByLast = new MonotonicCounter();

  /** The earliest trim and acknowledged delete that yield each first entry number. */
  private final Map<Long, Operation> trims = new HashMap<>();

  private final Map<Long, Operation> deletes = new HashMap<>();

  /** For each last entry number, the earliest evidence of a delete that nobody acknowledged. */
  private final Map<Long, Removal> unexplainedRemovals = new TreeMap<>();

  /** For each last entry number, the first operation to end that showed the log as absent. */
  private final Map<Long, Operation> absences = new HashMap<>();

  RemovalCheck(LogHistory log, UnknownDeletes unknownDeletes) {
    this.log = log;
    this.unknownDeletes = unknownDeletes;
  }

  void checkRemovals() {
    log.operations().stream().filter(operation -> !operation.isRefused()).forEach(this::addRemoval);
    log.operations().forEach(this::checkCondition);
    log.forEachSlice(this::addState);
    log.forEachSlice(this::checkExistence);
    for (Operation read : log.operations()) {
      if (read.outcome() instanceof Outcome.Trimmed(long first)) {
        firstEntryNumber.addUpperBound(read.startNanos(), first, read);
        addFirstEntryNumber(first, read.endNanos(), read);
      }
    }
    for (SubscriptionTrace subscription : log.subscriptions()) {
      if (subscription.ending() instanceof SubscriptionTrace.Trimmed trimmed) {
        addFirstEntryNumber(trimmed.firstEntryNumber(), trimmed.timeNanos(), trimmed);
      } else if (subscription.ending() instanceof SubscriptionTrace.Deleted deleted) {
        addFirstEntryNumber(deleted.firstEntryNumber(), deleted.timeNanos(), deleted);
      }
    }
    for (Removal removal : unexplainedRemovals.values()) {
      if (!unknownDeletes.matchRemoval(removal)) {
        log.addViolation(Promise.REMOVAL, "no trim or delete explains %s", removal.evidence());
      }
    }
    firstEntryNumber.forEachRegression(this::reportReturnedEntries);
    firstEntryNumberByLast.forEachRegression(this::reportReturnedEntries);
  }

  private void addRemoval(Operation operation) {
    if (operation.request() instanceof Request.Trim(long before, _)) {
      trims.putIfAbsent(before, operation);
      if (operation.outcome() instanceof Acknowledged) {
        firstEntryNumber.addLowerBound(operation.endNanos(), before, operation);
      }
    } else if (operation.request() instanceof Request.Delete
        && operation.outcome() instanceof Acknowledged(_, long last, _)) {
      deletes.putIfAbsent(last + 1, operation);
      firstEntryNumber.addLowerBound(operation.endNanos(), last + 1, operation);
      firstEntryNumberByLast.addLowerBound(last, last + 1, operation);
      addAbsence(last, operation);
    }
  }

  private void checkCondition(Operation operation) {
    if (operation.request() instanceof Request.Write removal
        && !(removal instanceof Request.Append)
        && removal.isConditional()) {
      long expected = removal.expectedLastEntryNumber();
      if ((operation.outcome() instanceof Acknowledged(_, long last, _) && last != expected)
          || operation.outcome().equals(new Conflict(expected))) {
        log.addViolation(Promise.CONDITION, "the outcome contradicts the condition: %s", operation);
      }
    }
  }

  private void addState(Operation read, Slice state) {
    long last = state.lastEntryNumber();
    firstEntryNumber.addUpperBound(read.startNanos(), state.firstEntryNumber(), read);
    firstEntryNumberByLast.addUpperBound(last, state.firstEntryNumber(), read);
    addFirstEntryNumber(state.firstEntryNumber(), read.endNanos(), read);
    if (!state.exists() && last > 0) {
      requireDelete(new Removal(last, read.endNanos(), read));
      addAbsence(last, read);
    }
  }

  private void addAbsence(long lastEntryNumber, Operation evidence) {
    absences.merge(
        lastEntryNumber,
        evidence,
        (known, added) -> known.endNanos() <= added.endNanos() ? known : added);
  }

  private void checkExistence(Operation read, Slice state) {
    Operation absence = absences.get(state.lastEntryNumber());
    if (state.exists() && absence != null && absence.endNanos() < read.startNanos()) {
      log.addViolation(Promise.REMOVAL, "the log exists in %s after %s", read, absence);
    }
  }

  private void addFirstEntryNumber(long first, long timeNanos, Object evidence) {
    firstEntryNumber.addLowerBound(timeNanos, first, evidence);
    Operation trim = trims.get(first);
    if (first != 1 && (trim == null || trim.startNanos() >= timeNanos)) {
      requireDelete(new Removal(first - 1, timeNanos, evidence));
    }
  }

  private void requireDelete(Removal removal) {
    long last = removal.lastEntryNumber();
    firstEntryNumberByLast.addLowerBound(last, last + 1, removal.evidence());
    Operation delete = deletes.get(last + 1);
    if (delete == null || delete.startNanos() >= removal.timeNanos()) {
      unexplainedRemovals.merge(
          last, removal, (known, added) -> known.timeNanos() <= added.timeNanos() ? known : added);
    }
  }

  private void reportReturnedEntries(Object earlier, Object later) {
    log.addViolation(Promise.REMOVAL, "%s has entries that were gone in %s", later, earlier);
  }
}

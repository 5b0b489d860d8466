package io.gemlog.check.checker;

import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome.Acknowledged;
import io.gemlog.check.history.Outcome.Conflict;
import io.gemlog.check.history.Outcome.Slice;
import io.gemlog.check.history.Request;
import io.gemlog.check.history.SubscriptionTrace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that entries of one log disappear only by a trim or a delete, and never return. */
final class RemovalCheck {
  private final LogHistory log;
  private final MonotonicCounter firstEntryNumber = new MonotonicCounter();

  /** The earliest trim and acknowledged delete that yield each first entry number. */
  private final Map<Long, Operation> trims = new HashMap<>();

  private final Map<Long, Operation> deletes = new HashMap<>();
  private final List<Operation> unknownDeletes = new ArrayList<>();

  RemovalCheck(LogHistory log) {
    this.log = log;
  }

  void checkRemovals() {
    log.operations().stream().filter(operation -> !operation.isRefused()).forEach(this::addRemoval);
    log.operations().forEach(this::checkCondition);
    log.forEachSlice(this::checkState);
    for (SubscriptionTrace subscription : log.subscriptions()) {
      if (subscription.ending() instanceof SubscriptionTrace.Trimmed trimmed) {
        checkFirstEntryNumber(trimmed.firstEntryNumber(), trimmed.timeNanos(), trimmed);
      }
    }
    firstEntryNumber.forEachRegression(
        (earlier, later) ->
            log.addViolation(
                Promise.REMOVAL, "%s has entries that were gone in %s", later, earlier));
  }

  private void addRemoval(Operation operation) {
    if (operation.request() instanceof Request.Trim(long before, _)) {
      trims.putIfAbsent(before, operation);
      if (operation.outcome() instanceof Acknowledged) {
        firstEntryNumber.addLowerBound(operation.endNanos(), before, operation);
      }
    } else if (operation.request() instanceof Request.Delete) {
      if (operation.outcome() instanceof Acknowledged(_, long last)) {
        deletes.putIfAbsent(last + 1, operation);
        firstEntryNumber.addLowerBound(operation.endNanos(), last + 1, operation);
      } else {
        unknownDeletes.add(operation);
      }
    }
  }

  private void checkCondition(Operation operation) {
    if (operation.request() instanceof Request.Write removal
        && !(removal instanceof Request.Append)
        && removal.isConditional()) {
      long expected = removal.expectedLastEntryNumber();
      if ((operation.outcome() instanceof Acknowledged(_, long last) && last != expected)
          || operation.outcome().equals(new Conflict(expected))) {
        log.addViolation(Promise.CONDITION, "the outcome contradicts the condition: %s", operation);
      }
    }
  }

  private void checkState(Operation read, Slice state) {
    long nextNumber = state.lastEntryNumber() + 1;
    firstEntryNumber.addUpperBound(read.startNanos(), state.firstEntryNumber(), read);
    checkFirstEntryNumber(state.firstEntryNumber(), read.endNanos(), read);
    Operation delete = deletes.get(nextNumber);
    if (state.exists() && delete != null && delete.endNanos() < read.startNanos()) {
      log.addViolation(Promise.REMOVAL, "the log exists in %s after %s", read, delete);
    }
    if (!state.exists() && nextNumber > 1 && !mayBeDeleted(nextNumber, read.endNanos())) {
      log.addViolation(Promise.REMOVAL, "no delete explains %s", read);
    }
  }

  private void checkFirstEntryNumber(long first, long timeNanos, Object evidence) {
    firstEntryNumber.addLowerBound(timeNanos, first, evidence);
    Operation trim = trims.get(first);
    boolean trimmed = trim != null && trim.startNanos() < timeNanos;
    if (first != 1 && !trimmed && !mayBeDeleted(first, timeNanos)) {
      log.addViolation(Promise.REMOVAL, "no trim or delete explains %s", evidence);
    }
  }

  private boolean mayBeDeleted(long first, long timeNanos) {
    Operation delete = deletes.get(first);
    return (delete != null && delete.startNanos() < timeNanos)
        || (!unknownDeletes.isEmpty() && unknownDeletes.getFirst().startNanos() < timeNanos);
  }
}

package io.gemlog.check.checker;

import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Outcome.Acknowledged;
import io.gemlog.check.history.Request.Append;
import io.gemlog.check.history.SubscriptionTrace;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which append got which entry numbers of one log, inferred from acknowledgments, reads and
 * deliveries. Evidence that contradicts earlier evidence is a violation.
 */
final class EntryAssignment {
  /** An append that is known to have taken effect. */
  record AppliedAppend(Operation operation, Append append, long firstEntryNumber) {
    long getLastEntryNumber() {
      return firstEntryNumber + append.entryCount() - 1;
    }
  }

  private final LogHistory log;
  private final NavigableMap<Long, Operation> appendsByFirstValue = new TreeMap<>();
  private final IdentityHashMap<Operation, AppliedAppend> appliedAppends = new IdentityHashMap<>();
  private final Map<Long, AppliedAppend> appendsByEntryNumber = new HashMap<>();
  private final Map<Long, ObservedEntry> observedEntries = new HashMap<>();

  private EntryAssignment(LogHistory log) {
    this.log = log;
  }

  static EntryAssignment infer(LogHistory log) {
    EntryAssignment assignment = new EntryAssignment(log);
    log.operations().forEach(assignment::addAppend);
    log.forEachSlice((_, slice) -> slice.entries().forEach(assignment::addEntry));
    for (Operation operation : log.operations()) {
      if (operation.outcome() instanceof Outcome.Entries(List<ObservedEntry> entries)) {
        entries.forEach(assignment::addEntry);
      }
    }
    for (SubscriptionTrace subscription : log.subscriptions()) {
      subscription.deliveries().forEach(delivery -> assignment.addEntry(delivery.entry()));
    }
    return assignment;
  }

  @Nullable AppliedAppend findApplied(Operation operation) {
    return appliedAppends.get(operation);
  }

  @Nullable AppliedAppend findByEntryNumber(long entryNumber) {
    return appendsByEntryNumber.get(entryNumber);
  }

  @Nullable ObservedEntry findObservedEntry(long entryNumber) {
    return observedEntries.get(entryNumber);
  }

  private void addAppend(Operation operation) {
    if (!(operation.request() instanceof Append append)) {
      return;
    }
    appendsByFirstValue.put(append.firstValue(), operation);
    if (operation.outcome() instanceof Acknowledged(long first, long last, _)) {
      if (first < 1 || last - first + 1 != append.entryCount()) {
        log.addViolation(Promise.DENSE_NUMBERS, "wrong range of numbers in %s", operation);
      }
      assignNumbers(new AppliedAppend(operation, append, first));
    }
  }

  private void addEntry(ObservedEntry entry) {
    ObservedEntry earlier = observedEntries.putIfAbsent(entry.number(), entry);
    if (entry.equals(earlier)) {
      return;
    }
    if (earlier != null) {
      log.addViolation(Promise.AGREEMENT, "readers saw both %s and %s", earlier, entry);
    }
    Map.Entry<Long, Operation> source = appendsByFirstValue.floorEntry(entry.value());
    if (source != null
        && source.getValue().request() instanceof Append append
        && entry.value() < append.firstValue() + append.entryCount()) {
      long batchIndex = entry.value() - append.firstValue();
      assignNumbers(new AppliedAppend(source.getValue(), append, entry.number() - batchIndex));
    } else {
      log.addViolation(Promise.INTEGRITY, "no client appended %s to this log", entry);
    }
  }

  private void assignNumbers(AppliedAppend applied) {
    AppliedAppend earlier = appliedAppends.putIfAbsent(applied.operation(), applied);
    if (earlier != null) {
      if (earlier.firstEntryNumber() != applied.firstEntryNumber()) {
        log.addViolation(
            Promise.AT_MOST_ONCE,
            "%s also appears at firstEntryNumber=%d",
            earlier,
            applied.firstEntryNumber());
      }
      return;
    }
    for (long number = applied.firstEntryNumber();
        number <= applied.getLastEntryNumber();
        number++) {
      AppliedAppend existing = appendsByEntryNumber.putIfAbsent(number, applied);
      if (existing != null) {
        log.addViolation(
            Promise.AGREEMENT,
            "entryNumber=%d belongs to both %s and %s",
            number,
            existing,
            applied);
      }
    }
  }
}

package io.gemlog.check.checker;

import io.gemlog.check.checker.EntryAssignment.AppliedAppend;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;

/** Checks that the property of one log changes atomically with the appends that set it. */
record PropertyCheck(LogHistory log, EntryAssignment assignment) {
  void checkProperties() {
    for (Operation operation : log.operations()) {
      if (operation.outcome() instanceof Outcome.Property property && !isPossible(property)) {
        log.addViolation(
            Promise.PROPERTIES, "the last append set another value than %s", operation);
      }
    }
  }

  /** Entries that are removed, or that nobody saw, leave the value undecided. */
  private boolean isPossible(Outcome.Property property) {
    long number = property.lastEntryNumber();
    while (number >= property.firstEntryNumber()) {
      AppliedAppend applied = assignment.findByEntryNumber(number);
      if (applied == null) {
        return true;
      }
      if (!applied.operation().isHttp() && applied.append().setsProperty()) {
        return property.value() == applied.append().firstValue();
      }
      number = applied.firstEntryNumber() - 1;
    }
    return property.value() == Outcome.Property.ABSENT
        || (property.exists() && property.firstEntryNumber() > 1);
  }
}

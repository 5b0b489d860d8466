package io.gemlog.check.checker;

import io.gemlog.check.checker.EntryAssignment.AppliedAppend;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import org.jspecify.annotations.Nullable;

/** The last entry number before and after an operation's linearization point. */
record Step(long before, long after, Object evidence) {
  /** Returns null unless the history tells those numbers. */
  static @Nullable Step find(Operation operation, EntryAssignment assignment) {
    AppliedAppend applied = assignment.findApplied(operation);
    if (applied != null) {
      return new Step(applied.firstEntryNumber() - 1, applied.getLastEntryNumber(), applied);
    }
    return switch (operation.outcome()) {
      case Outcome.Acknowledged(_, long last, _) -> new Step(last, last, operation);
      case Outcome.Slice(_, _, long last, _) -> new Step(last, last, operation);
      case Outcome.Property(_, _, long last, _) -> new Step(last, last, operation);
      // The condition of an append whose predecessor failed need not have been tested.
      case Outcome.Conflict(long last) when !isChained(operation) ->
          new Step(last, last, operation);
      default -> null;
    };
  }

  /** Returns null unless {@code operation} is a write that is known to have taken effect. */
  static @Nullable Step findForAppliedWrite(Operation operation, EntryAssignment assignment) {
    return operation.isWrite() && !operation.isRefused() ? find(operation, assignment) : null;
  }

  private static boolean isChained(Operation operation) {
    return operation.request() instanceof Request.Append append && append.chained();
  }
}

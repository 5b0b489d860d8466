package io.gemlog.check.checker;

import io.gemlog.check.checker.EntryAssignment.AppliedAppend;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import io.gemlog.check.history.SubscriptionTrace;
import io.gemlog.check.history.SubscriptionTrace.Delivery;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the order of entry numbers agrees with real time and with each client's call order.
 * An operation that starts after another has ended must see at least its last entry number.
 */
record RealTimeCheck(LogHistory log, EntryAssignment assignment) {
  /** The last entry number before and after an operation's linearization point. */
  private record Step(long before, long after, Object evidence) {}

  void checkOrder() {
    MonotonicCounter lastEntryNumber = new MonotonicCounter();
    Map<Integer, Step> previousWrites = new HashMap<>();
    for (Operation operation : log.operations()) {
      Step step = findStep(operation);
      if (step == null) {
        continue;
      }
      lastEntryNumber.addUpperBound(operation.startNanos(), step.before(), step.evidence());
      // A write with an unknown outcome may take effect after its future has completed.
      if (!(operation.outcome() instanceof Outcome.Unknown)) {
        lastEntryNumber.addLowerBound(operation.endNanos(), step.after(), step.evidence());
      }
      if (operation.isWrite() && !operation.isRefused()) {
        Step previous = previousWrites.put(operation.clientId(), step);
        if (previous != null && previous.after() > step.before()) {
          log.addViolation(
              Promise.CALL_ORDER, "%s overtook %s", step.evidence(), previous.evidence());
        }
      }
    }
    for (SubscriptionTrace subscription : log.subscriptions()) {
      for (Delivery delivery : subscription.deliveries()) {
        lastEntryNumber.addLowerBound(delivery.timeNanos(), delivery.entry().number(), delivery);
      }
    }
    lastEntryNumber.forEachRegression(
        (earlier, later) ->
            log.addViolation(
                Promise.LINEARIZABILITY, "%s does not include the earlier %s", later, earlier));
  }

  private @Nullable Step findStep(Operation operation) {
    AppliedAppend applied = assignment.findApplied(operation);
    if (applied != null) {
      return new Step(applied.firstEntryNumber() - 1, applied.getLastEntryNumber(), applied);
    }
    return switch (operation.outcome()) {
      case Outcome.Acknowledged(_, long last) -> new Step(last, last, operation);
      case Outcome.Slice(_, _, long last, _) -> new Step(last, last, operation);
      case Outcome.Property(_, _, long last, _) -> new Step(last, last, operation);
      // The condition of an append whose predecessor failed need not have been tested.
      case Outcome.Conflict(long last) when !isChained(operation) ->
          new Step(last, last, operation);
      default -> null;
    };
  }

  private static boolean isChained(Operation operation) {
    return operation.request() instanceof Request.Append append && append.chained();
  }
}

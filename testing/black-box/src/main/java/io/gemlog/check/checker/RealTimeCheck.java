package io.gemlog.check.checker;

import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.SubscriptionTrace;
import io.gemlog.check.history.SubscriptionTrace.Delivery;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that the order of entry numbers agrees with real time and with each client's call order.
 * An operation that starts after another has ended must see at least its last entry number.
 */
final class RealTimeCheck {
  private final LogHistory log;
  private final EntryAssignment assignment;
  private final MonotonicCounter lastEntryNumber = new MonotonicCounter();

  RealTimeCheck(LogHistory log, EntryAssignment assignment) {
    this.log = log;
    this.assignment = assignment;
    log.operations().forEach(this::addBounds);
    for (SubscriptionTrace subscription : log.subscriptions()) {
      for (Delivery delivery : subscription.deliveries()) {
        lastEntryNumber.addLowerBound(delivery.timeNanos(), delivery.entry().number(), delivery);
      }
    }
  }

  void checkOrder() {
    Map<Integer, Step> previousWrites = new HashMap<>();
    for (Operation operation : log.operations()) {
      Step step = Step.findForAppliedWrite(operation, assignment);
      Step previous = step == null ? null : previousWrites.put(operation.clientId(), step);
      if (step != null && previous != null && previous.after() > step.before()) {
        log.addViolation(
            Promise.CALL_ORDER, "%s overtook %s", step.evidence(), previous.evidence());
      }
    }
    lastEntryNumber.forEachRegression(
        (earlier, later) ->
            log.addViolation(
                Promise.LINEARIZABILITY, "%s does not include the earlier %s", later, earlier));
  }

  /** Returns the highest entry number that a client knew to exist before {@code timeNanos}. */
  long getLastKnownEntryNumber(long timeNanos) {
    return lastEntryNumber.getLowerBoundBefore(timeNanos);
  }

  private void addBounds(Operation operation) {
    Step step = Step.find(operation, assignment);
    if (step == null) {
      return;
    }
    lastEntryNumber.addUpperBound(operation.startNanos(), step.before(), step.evidence());
    // A write with an unknown outcome may take effect after its future has completed.
    if (!(operation.outcome() instanceof Outcome.Unknown)) {
      lastEntryNumber.addLowerBound(operation.endNanos(), step.after(), step.evidence());
    }
  }
}

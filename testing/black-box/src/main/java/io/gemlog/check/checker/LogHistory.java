package io.gemlog.check.checker;

import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome.Slice;
import io.gemlog.check.history.SubscriptionTrace;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * The part of a history that concerns one log.
 *
 * @param operations in call order
 */
record LogHistory(
    String name,
    List<Operation> operations,
    List<SubscriptionTrace> subscriptions,
    long finalReadNanos,
    Violations violations) {

  void addViolation(Promise promise, String template, Object... arguments) {
    violations.addViolation(promise, name, template, arguments);
  }

  void forEachSlice(BiConsumer<Operation, Slice> action) {
    for (Operation operation : operations) {
      if (operation.outcome() instanceof Slice slice) {
        action.accept(operation, slice);
      }
    }
  }

  List<Slice> getFinalSlices() {
    return operations.stream()
        .filter(read -> read.startNanos() >= finalReadNanos && read.outcome() instanceof Slice)
        .map(read -> (Slice) read.outcome())
        .toList();
  }

  /** Returns the state in the last final read, unless all of them failed. */
  Optional<Slice> findFinalState() {
    return getFinalSlices().reversed().stream().findFirst();
  }
}

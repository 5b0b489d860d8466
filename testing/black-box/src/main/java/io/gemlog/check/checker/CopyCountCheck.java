package io.gemlog.check.checker;

import io.gemlog.check.history.FaultWindow;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome.Acknowledged;
import java.util.List;

/**
 * Checks that no copy count is below {@code minReplicas}. During a fault, none may exceed the
 * running servers, or be 1 while a second server runs.
 */
record CopyCountCheck(List<FaultWindow> faults, int minReplicas, Violations violations) {
  void checkOperation(Operation operation) {
    if (!(operation.outcome() instanceof Acknowledged result && result.hasCopyCount())) {
      return;
    }
    int copyCount = result.copyCount();
    if (copyCount < minReplicas) {
      violations.addViolation(
          Promise.COPY_COUNT,
          operation.log(),
          "%s despite min-replicas=%d",
          operation,
          minReplicas);
    }
    for (FaultWindow fault : faults) {
      int serverCount = fault.runningServerCount();
      if (fault.containsOperation(operation)
          && (copyCount > serverCount || copyCount < Math.min(2, serverCount))) {
        violations.addViolation(
            Promise.COPY_COUNT,
            operation.log(),
            "%s with runningServerCount=%d",
            operation,
            serverCount);
      }
    }
  }
}

package io.gemlog.check.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.gemlog.check.history.FaultWindow;
import io.gemlog.check.history.History;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import io.gemlog.check.history.SubscriptionTrace;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks a history against every {@link Promise}. Entry values are unique and entry numbers order
 * the appends, so no search over interleavings is necessary: the time is O(n log n).
 */
public final class HistoryChecker {
  private HistoryChecker() {}

  public static List<Violation> findViolations(History history, int minReplicas) {
    Violations violations = new Violations();
    history.operations().forEach(operation -> checkOutcomeType(operation, violations));
    Map<String, List<SubscriptionTrace>> subscriptions =
        history.subscriptions().stream().collect(groupingBy(SubscriptionTrace::log));
    ListingCheck listingCheck = new ListingCheck(violations);
    history.operations().stream()
        .filter(operation -> !(operation.request() instanceof Request.ListLogs))
        .collect(groupingBy(Operation::log, TreeMap::new, toList()))
        .forEach(
            (name, operations) -> {
              LogHistory log =
                  new LogHistory(
                      name,
                      operations,
                      subscriptions.getOrDefault(name, List.of()),
                      history.finalReadNanos(),
                      violations);
              EntryAssignment assignment = EntryAssignment.infer(log);
              new AppendCheck(log, assignment).checkAppends();
              new ReadCheck(log, assignment).checkReads();
              RealTimeCheck realTime = new RealTimeCheck(log, assignment);
              realTime.checkOrder();
              new RemovalCheck(log, new UnknownDeletes(log, assignment, realTime)).checkRemovals();
              new PropertyCheck(log, assignment).checkProperties();
              listingCheck.addLog(log);
            });
    history.operations().forEach(listingCheck::checkListing);
    history.modelChecks().stream()
        .filter(check -> check.violation() != null)
        .forEach(check -> violations.addViolation(check.promise(), check.log(), "%s", check));
    history.faults().forEach(fault -> checkFault(fault, history.operations(), violations));
    history
        .operations()
        .forEach(new CopyCountCheck(history.faults(), minReplicas, violations)::checkOperation);
    return violations.toList();
  }

  private static void checkOutcomeType(Operation operation, Violations violations) {
    boolean documented =
        switch (operation.outcome()) {
          case Outcome.Undocumented _ -> false;
          case Outcome.Unknown _ -> operation.isWrite();
          case Outcome.Conflict _ ->
              operation.request() instanceof Request.Write write && write.isConditional();
          default -> true;
        };
    if (!documented) {
      violations.addViolation(Promise.DOCUMENTED_OUTCOME, operation.log(), "%s", operation);
    }
  }

  private static void checkFault(
      FaultWindow fault, List<Operation> operations, Violations violations) {
    Set<String> unavailableLogs = new TreeSet<>(fault.availableLogs());
    for (Operation operation : operations) {
      if (!fault.containsOperation(operation)) {
        continue;
      }
      boolean acknowledged = operation.outcome() instanceof Outcome.Acknowledged;
      if (acknowledged) {
        unavailableLogs.remove(operation.log());
      }
      if ((acknowledged || operation.outcome() instanceof Outcome.Slice)
          && fault.unreachableLogs().contains(operation.log())) {
        violations.addViolation(
            Promise.NO_ANSWER_WITHOUT_MEMBERS, operation.log(), "%s succeeded", operation);
      }
    }
    if (!unavailableLogs.isEmpty()) {
      violations.addViolation(
          Promise.AVAILABILITY,
          fault.description(),
          "logs=%s acknowledged no write during the fault",
          unavailableLogs);
    }
    if (!fault.recovered()) {
      violations.addViolation(
          Promise.RECOVERY, fault.description(), "the shards did not regain all replicas");
    }
  }
}

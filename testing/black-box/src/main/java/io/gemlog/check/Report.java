package io.gemlog.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.gemlog.check.checker.Coverage;
import io.gemlog.check.checker.Promise;
import io.gemlog.check.checker.Violation;
import io.gemlog.check.history.FaultWindow;
import io.gemlog.check.history.History;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.workload.EntryStatistics;
import io.gemlog.client.RejectedException;
import java.io.PrintWriter;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The result of a run.
 *
 * @param startTime the wall-clock time at which the history starts
 */
record Report(
    History history,
    Instant startTime,
    Map<HttpClient.Version, Long> httpAnswerCounts,
    List<Violation> violations) {
  private static final Duration STALL_THRESHOLD = Duration.ofMillis(100);
  private static final int MAX_PRINTED_VIOLATIONS = 20;
  private static final int MAX_EVIDENCE_LENGTH = 1200;

  /** Returns whether no promise was broken, in a run that was able to show it. */
  boolean isPassed() {
    return violations.isEmpty() && isConclusive();
  }

  void printTo(PrintWriter output) {
    printCounts(output);
    if (history.faults().isEmpty()) {
      printStalls(output);
    } else {
      printFaults(output);
    }
    Coverage coverage = Coverage.of(history);
    printCoverage(output, coverage);
    output.println();
    for (Violation violation : violations.stream().limit(MAX_PRINTED_VIOLATIONS).toList()) {
      output.printf(
          "VIOLATION of %s in %s: %s%n",
          violation.promise(), violation.subject(), truncateEvidence(violation.evidence()));
    }
    if (!violations.isEmpty()) {
      output.printf("FAILED: %d violations.%n", violations.size());
    } else if (!isConclusive()) {
      output.println(
          "INCONCLUSIVE: no write was acknowledged, a fault found none in flight,"
              + " or a version of HTTP got no response.");
    } else {
      output.printf(
          "PASSED: %,d operations, no violation. Checked %d of %d promises.%n",
          history.operations().size(),
          coverage.getCheckedPromises().size(),
          Promise.values().length);
    }
  }

  private boolean isConclusive() {
    return history.operations().stream()
            .anyMatch(operation -> operation.outcome() instanceof Outcome.Acknowledged)
        && !httpAnswerCounts.containsValue(0L)
        && history.faults().stream().allMatch(fault -> countWritesInFlight(fault) > 0);
  }

  private void printCounts(PrintWriter output) {
    output.printf("%n%-15s %s%n", "REQUEST", "OUTCOMES");
    history.operations().stream()
        .collect(
            groupingBy(
                Report::getRequestName,
                TreeMap::new,
                groupingBy(Report::getOutcomeName, TreeMap::new, counting())))
        .forEach((request, counts) -> output.printf("%-15s %s%n", request, counts));
    output.printf(
        "Acknowledgments by copy count: %s.%n",
        history.operations().stream()
            .map(Operation::outcome)
            .filter(Outcome.Acknowledged.class::isInstance)
            .map(Outcome.Acknowledged.class::cast)
            .filter(Outcome.Acknowledged::hasCopyCount)
            .collect(groupingBy(Outcome.Acknowledged::copyCount, TreeMap::new, counting())));
    output.printf(
        "%,d subscriptions received %,d entries.%n",
        history.subscriptions().size(),
        history.subscriptions().stream().mapToLong(trace -> trace.deliveries().size()).sum());
    httpAnswerCounts.forEach(
        (version, count) -> output.printf("%,d responses in %s.%n", count, version));
    EntryStatistics entries = EntryStatistics.of(history, startTime);
    output.printf(
        "%,d entries above 100 kB were acknowledged, and %,d HTTP reads took several responses.%n",
        entries.largeEntryCount(), entries.continuedReadCount());
    output.printf(
        "Entry timestamps were up to %d s behind and %d s ahead of this machine's clock.%n",
        Duration.ofMillis(-entries.clockOffsetMillis().getMin()).toSeconds(),
        Duration.ofMillis(entries.clockOffsetMillis().getMax()).toSeconds());
  }

  private void printCoverage(PrintWriter output, Coverage coverage) {
    output.printf(
        "%nChecked: %s.%n",
        coverage.getCheckedPromises().stream().map(Promise::name).collect(joining(", ")));
    coverage
        .gaps()
        .forEach((promise, gap) -> output.printf("Not checked: %s: %s.%n", promise, gap));
    if (httpAnswerCounts.isEmpty()) {
      output.println("Not checked: the HTTP API.");
    }
  }

  private void printFaults(PrintWriter output) {
    String format = "%9s %8s %8s %8s  %s%n";
    output.printf("%n" + format, "IN FLIGHT", "STALLED", "UNKNOWN", "REJECTED", "FAULT");
    for (FaultWindow fault : history.faults()) {
      List<Operation> writes = selectWrites(fault, fault.endNanos());
      output.printf(
          format,
          countWritesInFlight(fault),
          writes.stream().filter(Report::isStalled).count(),
          countOutcomes(writes, Outcome.Unknown.class),
          countOutcomes(writes, Outcome.Rejected.class),
          fault.description());
    }
  }

  /**
   * Prints each period in which writes stalled, for comparison with the times of outside faults.
   * HTTP writes are omitted, since one also stalls when its own server fails.
   */
  private void printStalls(PrintWriter output) {
    output.printf("%n%-24s %8s %8s %8s %8s%n", "STALL", "MILLIS", "WRITES", "UNKNOWN", "REJECTED");
    List<Operation> period = new ArrayList<>();
    long endNanos = 0;
    for (Operation write :
        history.operations().stream()
            .filter(operation -> operation.isWrite() && !operation.isHttp() && isStalled(operation))
            .sorted(Comparator.comparingLong(Operation::startNanos))
            .toList()) {
      if (write.startNanos() > endNanos) {
        printStall(output, period, endNanos);
        period.clear();
      }
      period.add(write);
      endNanos = Math.max(endNanos, write.endNanos());
    }
    printStall(output, period, endNanos);
  }

  private void printStall(PrintWriter output, List<Operation> writes, long endNanos) {
    if (!writes.isEmpty()) {
      long startNanos = writes.getFirst().startNanos();
      output.printf(
          "%-24s %8d %8d %8d %8d%n",
          startTime.plusNanos(startNanos).truncatedTo(ChronoUnit.MILLIS),
          Duration.ofNanos(endNanos - startNanos).toMillis(),
          writes.size(),
          countOutcomes(writes, Outcome.Unknown.class),
          countOutcomes(writes, Outcome.Rejected.class));
    }
  }

  private int countWritesInFlight(FaultWindow fault) {
    return selectWrites(fault, fault.injectionNanos()).size();
  }

  /** Returns the writes to affected logs in flight between the injection and {@code endNanos}. */
  private List<Operation> selectWrites(FaultWindow fault, long endNanos) {
    return history.operations().stream()
        .filter(write -> write.startNanos() < endNanos && write.endNanos() > fault.injectionNanos())
        .filter(write -> write.isWrite() && fault.affectedLogs().contains(write.log()))
        .toList();
  }

  private static boolean isStalled(Operation operation) {
    return operation.getDurationNanos() >= STALL_THRESHOLD.toNanos();
  }

  private static long countOutcomes(List<Operation> operations, Class<? extends Outcome> type) {
    return operations.stream().map(Operation::outcome).filter(type::isInstance).count();
  }

  private static String getRequestName(Operation operation) {
    return (operation.isHttp() ? "HTTP " : "") + operation.request().getClass().getSimpleName();
  }

  private static String getOutcomeName(Operation operation) {
    String name = operation.outcome().getClass().getSimpleName();
    return operation.outcome() instanceof Outcome.Rejected(String message)
            && message.startsWith(RejectedException.Reason.BUFFER_FULL.name())
        ? name + " for overload"
        : name;
  }

  private static String truncateEvidence(String evidence) {
    return evidence.substring(0, Math.min(evidence.length(), MAX_EVIDENCE_LENGTH));
  }
}

package io.gemlog.check.checker;

import io.gemlog.check.history.FaultWindow;
import io.gemlog.check.history.History;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The promises that a history can show to be broken.
 *
 * @param gaps for each promise that is checked only in part or not at all, what the history lacks
 */
public record Coverage(Map<Promise, String> gaps) {
  public static Coverage of(History history) {
    Map<Promise, String> gaps = new EnumMap<>(Promise.class);
    for (Promise promise : Promise.values()) {
      findGap(promise, history).ifPresent(gap -> gaps.put(promise, gap));
    }
    return new Coverage(gaps);
  }

  public List<Promise> getCheckedPromises() {
    return Arrays.stream(Promise.values()).filter(promise -> !gaps.containsKey(promise)).toList();
  }

  private static Optional<String> findGap(Promise promise, History history) {
    return switch (promise) {
      case NO_ANSWER_WITHOUT_MEMBERS ->
          requireFault(
              history, FaultWindow::unreachableLogs, "no known fault stopped all members of a log");
      case AVAILABILITY ->
          requireFault(
              history,
              FaultWindow::availableLogs,
              "no known fault left a log with a member and the controllers");
      case RECOVERY ->
          require(
              !history.faults().isEmpty(),
              "the final reads are checked, but not that nodes and replicas return");
      case SUBSCRIPTION_ORDER, SUBSCRIPTION_PROGRESS ->
          require(!history.subscriptions().isEmpty(), "no client subscribed");
      case PROPERTIES ->
          requireOperation(
              history,
              read -> read.outcome() instanceof Outcome.Property,
              "no read of properties succeeded");
      case SNAPSHOTS, CHANGE_FEED, TENANTS, FORKS ->
          require(
              history.modelChecks().stream().anyMatch(check -> check.promise() == promise),
              "nothing was compared");
      case COPY_COUNT ->
          requireOperation(
              history,
              write ->
                  write.outcome() instanceof Outcome.Acknowledged result && result.hasCopyCount(),
              "no acknowledgment reported a copy count");
      case LISTING ->
          requireOperation(
              history, read -> read.outcome() instanceof Outcome.Names, "no listing succeeded");
      case BATCH_LIMIT ->
          requireOperation(
              history,
              write ->
                  write.request() instanceof Request.Append append
                      && append.entryCount() > AppendCheck.MAX_BATCH_ENTRIES,
              "no batch exceeded the limit");
      case PIPELINE_PREFIX ->
          requireOperation(
              history,
              write -> write.request() instanceof Request.Append append && append.chained(),
              "no append continued a pipeline");
      case CONDITION ->
          requireOperation(
              history,
              write -> write.request() instanceof Request.Write request && request.isConditional(),
              "no write had a condition");
      case REFUSAL_HAS_NO_EFFECT ->
          requireOperation(
              history, write -> write.isWrite() && write.isRefused(), "no write was refused");
      default ->
          requireOperation(
              history,
              write -> write.outcome() instanceof Outcome.Acknowledged,
              "no write was acknowledged");
    };
  }

  private static Optional<String> requireFault(
      History history, Function<FaultWindow, Collection<String>> getLogs, String gap) {
    return require(history.faults().stream().map(getLogs).anyMatch(logs -> !logs.isEmpty()), gap);
  }

  private static Optional<String> requireOperation(
      History history, Predicate<Operation> test, String gap) {
    return require(history.operations().stream().anyMatch(test), gap);
  }

  private static Optional<String> require(boolean present, String gap) {
    return present ? Optional.empty() : Optional.of(gap);
  }
}

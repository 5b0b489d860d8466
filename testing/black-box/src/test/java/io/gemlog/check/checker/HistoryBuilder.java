package io.gemlog.check.checker;

import static io.gemlog.check.history.Request.Write.UNCONDITIONAL;

import io.gemlog.check.history.FaultWindow;
import io.gemlog.check.history.History;
import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import io.gemlog.check.history.SubscriptionTrace;
import io.gemlog.check.history.SubscriptionTrace.Delivery;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Builds the history of one log. Each operation starts after the previous one, unless told. */
final class HistoryBuilder {
  static final String LOG = "doc";

  private final List<Operation> operations = new ArrayList<>();
  private final List<SubscriptionTrace> subscriptions = new ArrayList<>();
  private final List<FaultWindow> faults = new ArrayList<>();
  private int minReplicas = 1;
  private long timeNanos = 100;
  private int clientId;

  /** Returns the state of a log that holds {@code values} from entry number {@code first}. */
  static Outcome.Slice createSlice(long first, long... values) {
    List<ObservedEntry> entries =
        IntStream.range(0, values.length)
            .mapToObj(index -> new ObservedEntry(first + index, 0, values[index]))
            .toList();
    return new Outcome.Slice(values.length > 0, first, first + values.length - 1, entries);
  }

  HistoryBuilder addOperation(Request request, Outcome outcome) {
    operations.add(new Operation(clientId, LOG, request, outcome, timeNanos, timeNanos + 10));
    timeNanos += 20;
    return this;
  }

  /** Makes the next operation start before the previous one has ended. */
  HistoryBuilder overlapPrevious() {
    timeNanos -= 19;
    return this;
  }

  HistoryBuilder switchClient() {
    clientId++;
    return this;
  }

  HistoryBuilder addAppend(long value, long entryNumber) {
    return addAppend(value, new Outcome.Acknowledged(entryNumber, entryNumber));
  }

  HistoryBuilder addAppend(long value, Outcome outcome) {
    return addOperation(new Request.Append(value, 1, UNCONDITIONAL, false), outcome);
  }

  HistoryBuilder addRead(Outcome outcome) {
    return addOperation(new Request.Read(1, Integer.MAX_VALUE), outcome);
  }

  HistoryBuilder addListing(String... names) {
    return addOperation(new Request.ListLogs(), new Outcome.Names(List.of(names)));
  }

  /** Adds a subscriber from entry 1, whose entries have their numbers as values. */
  HistoryBuilder addSubscription(SubscriptionTrace.Ending ending, long... numbers) {
    List<Delivery> deliveries =
        LongStream.of(numbers)
            .mapToObj(number -> new Delivery(new ObservedEntry(number, 0, number), timeNanos - 1))
            .toList();
    subscriptions.add(new SubscriptionTrace(LOG, 1, deliveries, ending));
    return this;
  }

  HistoryBuilder setMinReplicas(int copyCount) {
    minReplicas = copyCount;
    return this;
  }

  /** Adds a fault that spans all operations so far. */
  HistoryBuilder addFault(Set<String> unreachable, Set<String> available, boolean recovered) {
    faults.add(
        new FaultWindow(
            "fault",
            0,
            0,
            timeNanos - 1,
            /* runningServerCount= */ 2,
            Set.of(LOG),
            unreachable,
            available,
            recovered));
    return this;
  }

  /** Ends the history with a final read of {@code values}, and returns the broken promises. */
  List<Promise> checkWithFinalValues(long... values) {
    return checkWithFinalRead(createSlice(1, values));
  }

  History createHistory(long finalReadNanos) {
    return new History(operations, subscriptions, List.of(), faults, finalReadNanos);
  }

  List<Promise> checkWithFinalRead(Outcome outcome) {
    long finalReadNanos = timeNanos;
    addRead(outcome);
    return HistoryChecker.findViolations(createHistory(finalReadNanos), minReplicas).stream()
        .map(Violation::promise)
        .toList();
  }
}

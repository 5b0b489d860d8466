package io.gemlog.check.checker;

import io.gemlog.check.checker.EntryAssignment.AppliedAppend;
import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome.Acknowledged;
import io.gemlog.check.history.Outcome.Slice;
import io.gemlog.check.history.Request;
import io.gemlog.check.history.SubscriptionTrace;
import io.gemlog.check.history.SubscriptionTrace.Delivery;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** Checks that each read and each subscription of one log got exactly the requested entries. */
record ReadCheck(LogHistory log, EntryAssignment assignment) {
  void checkReads() {
    log.forEachSlice(this::checkSlice);
    new BoundedReadCheck(log, assignment).checkReads();
    long lastEntryNumber = log.findFinalState().map(Slice::lastEntryNumber).orElse(0L);
    Set<Long> deletePoints = findDeletePoints();
    for (SubscriptionTrace subscription : log.subscriptions()) {
      checkSubscription(subscription, lastEntryNumber, deletePoints);
    }
  }

  private void checkSlice(Operation read, Slice slice) {
    List<Long> numbers = slice.entries().stream().map(ObservedEntry::number).toList();
    if (!(read.request() instanceof Request.ReadBounded)
        && !numbers.equals(getExpectedNumbers(read.request(), slice).boxed().toList())) {
      log.addViolation(Promise.READ_RANGE, "wrong entry numbers in %s", read);
    }
    AppliedAppend last = assignment.findByEntryNumber(slice.lastEntryNumber());
    if (last != null && last.getLastEntryNumber() != slice.lastEntryNumber()) {
      log.addViolation(Promise.ATOMIC_BATCH, "%s saw a part of %s", read, last);
    }
  }

  private static LongStream getExpectedNumbers(Request request, Slice slice) {
    long first = slice.firstEntryNumber();
    long last = slice.lastEntryNumber();
    return switch (request) {
      case Request.Read(long from, int maxEntries) ->
          LongStream.rangeClosed(Math.max(from, first), last).limit(maxEntries);
      case Request.ReadLast(int maxEntries) ->
          LongStream.rangeClosed(Math.max(last - maxEntries + 1, first), last);
      default -> throw new IllegalArgumentException("request=" + request + " is not a read");
    };
  }

  /** Returns the last entry numbers at which the log is known to have been deleted. */
  private Set<Long> findDeletePoints() {
    Set<Long> deletePoints = new HashSet<>();
    for (Operation operation : log.operations()) {
      if (operation.request() instanceof Request.Delete
          && operation.outcome() instanceof Acknowledged(_, long last, _)) {
        deletePoints.add(last);
      } else if (operation.outcome() instanceof Slice slice && !slice.exists()) {
        deletePoints.add(slice.lastEntryNumber());
      }
    }
    return deletePoints;
  }

  private boolean mayFollowDelete(long timeNanos) {
    return log.operations().stream()
        .anyMatch(
            operation ->
                operation.request() instanceof Request.Delete
                    && !operation.isRefused()
                    && operation.startNanos() < timeNanos);
  }

  private void checkSubscription(
      SubscriptionTrace subscription, long lastEntryNumber, Set<Long> deletePoints) {
    long expectedNumber = subscription.fromEntryNumber();
    for (Delivery delivery : subscription.deliveries()) {
      if (expectedNumber > subscription.fromEntryNumber()
          && deletePoints.contains(expectedNumber - 1)) {
        log.addViolation(Promise.SUBSCRIPTION_ORDER, "%s continues after a delete", delivery);
      }
      if (delivery.entry().number() != expectedNumber) {
        log.addViolation(
            Promise.SUBSCRIPTION_ORDER, "expectedNumber=%d, but got %s", expectedNumber, delivery);
      }
      expectedNumber = delivery.entry().number() + 1;
    }
    boolean endedCorrectly =
        switch (subscription.ending()) {
          case SubscriptionTrace.Open _ -> expectedNumber > lastEntryNumber;
          case SubscriptionTrace.Cancelled _ -> true;
          case SubscriptionTrace.Trimmed(long first, _) -> expectedNumber < first;
          case SubscriptionTrace.Deleted(long first, long timeNanos) ->
              (expectedNumber <= first || subscription.deliveries().isEmpty())
                  && mayFollowDelete(timeNanos);
          case SubscriptionTrace.Failed _ -> false;
        };
    if (!endedCorrectly) {
      log.addViolation(
          Promise.SUBSCRIPTION_PROGRESS,
          "a subscriber stopped as %s at nextEntryNumber=%d, with final lastEntryNumber=%d",
          subscription.ending(),
          expectedNumber,
          lastEntryNumber);
    }
  }
}

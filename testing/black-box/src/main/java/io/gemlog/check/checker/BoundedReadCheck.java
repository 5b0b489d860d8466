package io.gemlog.check.checker;

import io.gemlog.check.checker.EntryAssignment.AppliedAppend;
import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import io.gemlog.protocol.ReadRange;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** Checks the order of one log's timestamps, and its reads by count and time. */
record BoundedReadCheck(LogHistory log, EntryAssignment assignment) {
  void checkReads() {
    for (Operation read : log.operations()) {
      switch (read.outcome()) {
        case Outcome.Slice(_, long first, long last, List<ObservedEntry> entries) ->
            checkRead(read, first, last, entries);
        case Outcome.Entries(List<ObservedEntry> entries) ->
            checkRead(read, 1, Long.MAX_VALUE, entries);
        case Outcome.Trimmed(long first) when !mayEndAmongTrimmedEntries(read, first) ->
            log.addViolation(Promise.READ_RANGE, "no trimmed entry matters to %s", read);
        default -> {}
      }
    }
  }

  /** {@link RemovalCheck} checks {@code first} itself. */
  private boolean mayEndAmongTrimmedEntries(Operation read, long first) {
    if (!(read.request() instanceof Request.ReadBounded(ReadRange range, _))
        || !range.hasTimeBound()
        || range.fromEntryNumber() >= first) {
      return false;
    }
    ObservedEntry entry = assignment.findObservedEntry(first);
    AppliedAppend append = assignment.findByEntryNumber(first);
    boolean retainsEarlierEntry =
        entry != null
            && entry.timestampMillis() < range.untilMillis()
            && append != null
            && append.operation().outcome() instanceof Outcome.Acknowledged
            && append.operation().endNanos() < read.startNanos();
    return range.beforeEntryNumber() < first
        || (range.untilMillis() != ReadRange.ALL.untilMillis() && !retainsEarlierEntry);
  }

  private void checkRead(Operation read, long first, long last, List<ObservedEntry> entries) {
    for (int index = 1; index < entries.size(); index++) {
      if (entries.get(index).timestampMillis() < entries.get(index - 1).timestampMillis()) {
        log.addViolation(
            Promise.TIMESTAMP_ORDER, "%s follows %s", entries.get(index), entries.get(index - 1));
      }
    }
    if (read.request() instanceof Request.ReadBounded request
        && !isExpected(request, first, last, entries)) {
      log.addViolation(Promise.READ_RANGE, "wrong entry numbers in %s", read);
    }
  }

  /** Is also true if the answer depends on an entry that nobody has seen. */
  private boolean isExpected(
      Request.ReadBounded request, long first, long last, List<ObservedEntry> entries) {
    ReadRange range = request.range();
    long from = Math.max(first, range.fromEntryNumber());
    long before = Math.max(from, Math.min(last, range.beforeEntryNumber() - 1) + 1);
    OptionalLong start = findFirstAtTime(from, before, range.sinceMillis());
    OptionalLong end = findFirstAtTime(from, before, range.untilMillis());
    if (start.isEmpty() || end.isEmpty()) {
      return true;
    }
    LongStream expected =
        LongStream.range(
            Math.max(start.getAsLong(), end.getAsLong() - range.lastCount()), end.getAsLong());
    return expected
        .limit(request.maxEntries())
        .boxed()
        .toList()
        .equals(entries.stream().map(ObservedEntry::number).toList());
  }

  private OptionalLong findFirstAtTime(long from, long before, long timestampMillis) {
    long low = timestampMillis == Long.MAX_VALUE ? before : from;
    long high = timestampMillis == Long.MIN_VALUE ? from : before;
    while (low < high) {
      long middle = (low + high) >>> 1;
      ObservedEntry entry = assignment.findObservedEntry(middle);
      if (entry == null) {
        return OptionalLong.empty();
      }
      if (entry.timestampMillis() < timestampMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return OptionalLong.of(low);
  }
}

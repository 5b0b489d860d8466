package io.gemlog.verification.history;

import static io.gemlog.verification.history.Invariant.P2_DENSITY;
import static io.gemlog.verification.history.Invariant.TIMESTAMP_ORDER;

import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.ReadRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What is known about the timestamps of one log. A read by time also says something about the
 * entries beside its range, which whoever reads them, earlier or later, must confirm.
 */
final class TimeHistory {
  private record Interval(long minMillis, long maxMillis) {
    Interval intersect(Interval other) {
      return new Interval(
          Math.max(minMillis, other.minMillis), Math.min(maxMillis, other.maxMillis));
    }
  }

  private final String name;
  private final Map<Long, Interval> intervalsByEntryNumber = new HashMap<>();

  TimeHistory(String name) {
    this.name = name;
  }

  /** Returns a time that the entry's timestamp is known to reach, or 0. */
  long getMinTimestampMillis(long entryNumber) {
    Interval interval = intervalsByEntryNumber.get(entryNumber);
    return interval == null ? 0 : Math.max(0, interval.minMillis);
  }

  /** {@code entries} are consecutive ones of one read. */
  void observeEntries(List<Entry> entries) {
    long previousMillis = Long.MIN_VALUE;
    for (Entry entry : entries) {
      long millis = entry.timestampMillis();
      TIMESTAMP_ORDER.check(
          millis >= previousMillis,
          "log=%s entry=%d is stamped before its predecessor",
          name,
          entry.number());
      narrowInterval(entry.number(), millis, millis);
      previousMillis = millis;
    }
  }

  /** Checks that each end of the slice's range has a reason in {@code request}. */
  void observeRange(LogSlice slice, ReadRange request) {
    LogState state = slice.state();
    EntryRange range = slice.range();
    long first = range.firstEntryNumber();
    long last = range.lastEntryNumber();
    if (first < state.firstEntryNumber()) {
      P2_DENSITY.check(
          range.getEntryCount() == 0
              && !request.hasTimeBound()
              && first == Math.max(request.fromEntryNumber(), request.beforeEntryNumber()),
          "log=%s selected the trimmed %s for %s",
          name,
          range,
          request);
      return;
    }
    long minFirst =
        Math.clamp(
            request.fromEntryNumber(), state.firstEntryNumber(), state.lastEntryNumber() + 1);
    long maxLast = Math.min(request.beforeEntryNumber() - 1, state.lastEntryNumber());
    long count = range.getEntryCount();
    P2_DENSITY.check(
        first >= minFirst
            && count >= 0
            && count <= request.lastCount()
            && (count == 0 || last <= maxLast),
        "log=%s selected %s for %s with %s",
        name,
        range,
        request,
        state);
    if (count > 0) {
      narrowInterval(first, request.sinceMillis(), Long.MAX_VALUE);
      narrowInterval(last, Long.MIN_VALUE, request.untilMillis() - 1);
    }
    if (first > minFirst && count < request.lastCount()) {
      P2_DENSITY.check(
          request.sinceMillis() != Long.MIN_VALUE, "log=%s starts %s at %s", name, request, range);
      narrowInterval(first - 1, Long.MIN_VALUE, request.sinceMillis() - 1);
    }
    if (last < maxLast) {
      narrowInterval(last + 1, request.untilMillis(), Long.MAX_VALUE);
    }
  }

  private void narrowInterval(long entryNumber, long minMillis, long maxMillis) {
    Interval interval =
        intervalsByEntryNumber.merge(
            entryNumber, new Interval(minMillis, maxMillis), Interval::intersect);
    TIMESTAMP_ORDER.check(
        interval.minMillis <= interval.maxMillis,
        "log=%s entry=%d contradicts a read by time with %s",
        name,
        entryNumber,
        interval);
  }
}

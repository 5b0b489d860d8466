package io.gemlog.check.workload;

import io.gemlog.check.history.History;
import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Shows whether a run reached large entries and skewed clocks.
 *
 * @param largeEntryCount acknowledged entries above 100 kB
 * @param continuedReadCount HTTP reads that exceeded the size of one response
 * @param clockOffsetMillis how far the timestamps of read entries lie outside their appends' calls
 */
public record EntryStatistics(
    long largeEntryCount, long continuedReadCount, LongSummaryStatistics clockOffsetMillis) {

  /** The history's time 0 is {@code startTime}. */
  public static EntryStatistics of(History history, Instant startTime) {
    Map<Long, Operation> appendsByFirstValue = new HashMap<>();
    long largeEntryCount = 0;
    for (Operation operation : history.operations()) {
      if (operation.request() instanceof Request.Append(long firstValue, int entryCount, _, _)
          && operation.outcome() instanceof Outcome.Acknowledged) {
        appendsByFirstValue.put(firstValue, operation);
        largeEntryCount +=
            LongStream.range(firstValue, firstValue + entryCount)
                .filter(value -> Payloads.getSizeBytes(value) >= EntrySizes.MIN_LARGE_BYTES)
                .count();
      }
    }
    long continuedReadCount = 0;
    LongSummaryStatistics clockOffsetMillis = new LongSummaryStatistics();
    clockOffsetMillis.accept(0);
    for (Operation operation : history.operations()) {
      if (operation.outcome() instanceof Outcome.Slice(_, _, _, List<ObservedEntry> entries)) {
        continuedReadCount += operation.isHttp() && exceedsOneResponse(entries) ? 1 : 0;
        for (ObservedEntry entry : entries) {
          Operation append = appendsByFirstValue.get(entry.value());
          if (append != null) {
            clockOffsetMillis.accept(getClockOffsetMillis(entry, append, startTime));
          }
        }
      }
    }
    return new EntryStatistics(largeEntryCount, continuedReadCount, clockOffsetMillis);
  }

  private static boolean exceedsOneResponse(List<ObservedEntry> entries) {
    return entries.reversed().stream()
            .skip(1)
            .filter(entry -> entry.value() != ObservedEntry.CORRUPT)
            .mapToLong(entry -> Payloads.getSizeBytes(entry.value()))
            .sum()
        >= HttpTailRead.MAX_RESPONSE_BYTES;
  }

  private static long getClockOffsetMillis(
      ObservedEntry entry, Operation append, Instant startTime) {
    long timestampMillis = entry.timestampMillis();
    return timestampMillis
        - Math.clamp(
            timestampMillis,
            startTime.plusNanos(append.startNanos()).toEpochMilli(),
            startTime.plusNanos(append.endNanos()).toEpochMilli());
  }
}

package io.gemlog.check.workload;

import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import io.gemlog.protocol.ReadRange;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws one user's bounded reads, with times at and beside those of entries that it has seen. */
final class BoundedReads {
  private static final int REMEMBERED_TIMESTAMP_COUNT = 16;

  private final RandomGenerator random;
  private final long[] timestamps = new long[REMEMBERED_TIMESTAMP_COUNT];

  BoundedReads(RandomGenerator random) {
    this.random = random;
  }

  void recordOutcome(Outcome outcome) {
    if (outcome instanceof Outcome.Slice(_, _, _, List<ObservedEntry> entries)
        && !entries.isEmpty()) {
      timestamps[random.nextInt(timestamps.length)] =
          entries.get(random.nextInt(entries.size())).timestampMillis();
    }
  }

  /** Returns a read that ends before {@code beforeEntryNumber}, of at most {@code maxEntries}. */
  Request.ReadBounded drawRead(long beforeEntryNumber, int maxEntries) {
    ReadRange range = ReadRange.ALL.withBefore(beforeEntryNumber);
    range = random.nextBoolean() ? range.withSince(drawTime()) : range;
    range = random.nextBoolean() ? range.withUntil(drawTime()) : range;
    range = random.nextBoolean() ? range.withLast(random.nextInt(maxEntries + 1)) : range;
    return new Request.ReadBounded(range, 1 + random.nextInt(maxEntries));
  }

  private long drawTime() {
    return timestamps[random.nextInt(timestamps.length)] + random.nextInt(2);
  }
}

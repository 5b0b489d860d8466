package io.gemlog.bench.result;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;

/** The longest save for each 10 ms of due times, over the last 43 minutes. Thread-safe. */
final class SaveTimeline {
  private static final long BUCKET_NANOS = 10_000_000;
  private static final int SLOT_COUNT = 1 << 18;

  private final long originNanos = System.nanoTime();

  /** A slot holds the bucket number above the latency in microseconds, so a later bucket wins. */
  private final AtomicLongArray slots = new AtomicLongArray(SLOT_COUNT);

  void recordSave(long dueNanos, long latencyMicros) {
    long bucket = getBucket(dueNanos);
    int index = (int) bucket & (SLOT_COUNT - 1);
    long value = bucket << Integer.SIZE | Math.min(latencyMicros, Integer.MAX_VALUE);
    if (value > slots.get(index)) {
      slots.accumulateAndGet(index, value, Math::max);
    }
  }

  Duration getLongestSave(long fromNanos, long toNanos) {
    long longestMicros = 0;
    for (long bucket = getBucket(fromNanos); bucket <= getBucket(toNanos); bucket++) {
      long value = slots.get((int) bucket & (SLOT_COUNT - 1));
      if (value >>> Integer.SIZE == bucket) {
        longestMicros = Math.max(longestMicros, value & Integer.MAX_VALUE);
      }
    }
    return Duration.ofNanos(longestMicros * 1000);
  }

  private long getBucket(long nanos) {
    return Math.max(0, nanos - originNanos) / BUCKET_NANOS;
  }
}

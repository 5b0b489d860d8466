package io.gemlog.protocol.cluster;

import java.util.Arrays;

/** Counts of durations, in buckets that each end at twice the previous bound. Not thread-safe. */
public final class LatencyHistogram {
  /** The last bucket has no upper bound. */
  public static final int BUCKET_COUNT = 18;

  private static final long FIRST_BOUND_MICROS = 250;

  private final long[] counts = new long[BUCKET_COUNT];
  private long sumMicros;

  /** Returns the inclusive upper bound of {@code bucket}. */
  public static long getBoundMicros(int bucket) {
    return FIRST_BOUND_MICROS << bucket;
  }

  public void recordMicros(long micros) {
    int bucket = 0;
    while (bucket < BUCKET_COUNT - 1 && micros > getBoundMicros(bucket)) {
      bucket++;
    }
    counts[bucket]++;
    sumMicros += micros;
  }

  public long getCount(int bucket) {
    return counts[bucket];
  }

  public long getSumMicros() {
    return sumMicros;
  }

  /**
   * Returns the bound of the bucket that holds the {@code quantile}, or 0 if nothing is recorded.
   */
  public long getQuantileMicros(double quantile) {
    long remaining = (long) Math.ceil(quantile * Arrays.stream(counts).sum());
    int bucket = -1;
    while (remaining > 0) {
      remaining -= counts[++bucket];
    }
    return bucket < 0 ? 0 : getBoundMicros(bucket);
  }

  /** Returns a histogram of the durations in this one and in {@code other}. */
  public LatencyHistogram combineWith(LatencyHistogram other) {
    LatencyHistogram sum = new LatencyHistogram();
    Arrays.setAll(sum.counts, bucket -> counts[bucket] + other.counts[bucket]);
    sum.sumMicros = sumMicros + other.sumMicros;
    return sum;
  }

  public LatencyHistogram copy() {
    LatencyHistogram copy = new LatencyHistogram();
    System.arraycopy(counts, 0, copy.counts, 0, BUCKET_COUNT);
    copy.sumMicros = sumMicros;
    return copy;
  }
}

package io.gemlog.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Decides when the client rejects new writes, or new reads, for one server. Bursts, outages and
 * failovers keep their whole timeout. Once a growing backlog has delayed results by half of that
 * timeout, or has lasted for most of it without a change of a primary, or would take most of it at
 * the best rate of any server, or has filled the client's buffer, only what the server completes in
 * one interval may wait.
 *
 * <p>Callers reject on their own threads, since the loop must send the accepted requests. The loop
 * owns everything else. See journal/admission-under-overload.md.
 */
final class LoadShedder {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * On a long link, an interval spans this many round trips. In a shorter one, the requests in
   * flight would look like a backlog, and a limit would shrink from one interval to the next.
   */
  private static final int MIN_ROUND_TRIPS_PER_INTERVAL = 2;

  /** A longer round trip may be an outage, and does not lengthen the interval. */
  private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Shedding starts only after results have been saturated and late for this long. */
  private static final long DECISION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A longer interval, which ends with the next result, is partly an outage. */
  private static final long MAX_COUNTED_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Shedding ends after this long without a rejection. */
  private static final long LIMIT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A growing backlog is an overload once results have taken this share of the timeout. */
  private static final double MAX_LATENCY_TIMEOUT_SHARE = 0.5;

  /** It is also one after this share of the timeout, if no primary has changed meanwhile. */
  private static final double MAX_DURATION_TIMEOUT_SHARE = 0.75;

  /** An interval is late if its mean latency exceeds the round trip by this much. */
  private static final long LATE_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Fewer results halve their rate by chance. */
  private static final int MIN_SIGNIFICANT_COUNT = 64;

  private static final double MIN_PEAK_GROWTH = 1.005;
  private static final double MIN_TOTAL_GROWTH = 1.25;
  private static final double DECAY_FACTOR = 0.75;
  private static final double MAX_TARGET_TIMEOUT_SHARE = 0.5;
  private static final int MIN_RISING_INTERVALS = 3;
  private static final int MIN_LIMIT_COUNT = 2;
  private static final int MIN_QUEUE_COUNT = 8;
  private static final int UNLIMITED = Integer.MAX_VALUE;

  /** What the shedders of one client and one kind of request share. */
  static final class Group {
    private final LongSupplier nanoClock;
    private final AtomicInteger sheddingCount;
    private volatile long rejectionNanos = Long.MIN_VALUE;
    private int requestCount;
    private long primaryChangeCount;

    // The highest rate of any server in any interval, and when it last rose.
    private double maxResultsPerNano;
    private long maxRateNanos;

    /** {@code sheddingCount} counts the shedders that have a limit. */
    Group(LongSupplier nanoClock, AtomicInteger sheddingCount) {
      this.nanoClock = nanoClock;
      this.sheddingCount = sheddingCount;
    }

    private void recordRate(double resultsPerNano, long nowNanos) {
      if (resultsPerNano > maxResultsPerNano * MIN_PEAK_GROWTH) {
        maxResultsPerNano = resultsPerNano;
        maxRateNanos = nowNanos;
      }
    }

    /**
     * Returns whether {@code count} requests take longer than {@code nanos} at the highest rate.
     * That says nothing while it is low, or rises as on a new connection or in a new process.
     */
    private boolean exceedsCapacity(int count, double nanos, long nowNanos) {
      return count > nanos * maxResultsPerNano
          && maxResultsPerNano * DECISION_NANOS >= MIN_SIGNIFICANT_COUNT
          && nowNanos - maxRateNanos >= DECISION_NANOS;
    }

    private boolean hasRejectedRecently(long nowNanos) {
      return rejectionNanos > nowNanos - LIMIT_LIFETIME_NANOS;
    }
  }

  private final Group group;
  private final RoundTripEstimator estimator = new RoundTripEstimator();
  private volatile int limitCount = UNLIMITED;
  private volatile long limitExpiryNanos;
  private volatile boolean rejectedInInterval;

  /** Until then, a short queue does not pass the long ones, since it has had to wait too. */
  private volatile long sharedBacklogEndNanos = Long.MIN_VALUE;

  // Other threads read these without synchronization, since a recent value suffices.
  private int requestCount;
  private int nonEmptyQueueCount;

  private long latestDeadlineNanos;
  private long intervalNanos = INTERVAL_NANOS;
  private long intervalStartNanos;
  private int intervalStartCount;
  private int intervalStartTotalCount;
  private int resultCount;
  private long latencySumNanos;

  private int saturatedIntervals;

  /** The consecutive intervals whose mean latency rose by over half of their length. */
  private int risingIntervals;

  private long previousLatencyNanos;

  // For how long the intervals have been late, and saturated without a change of a primary.
  private long lateNanos;
  private long stableNanos;

  /** The estimate from before the backlog, whose bursts of results look like a longer link. */
  private long roundTripNanos;

  private long minLatencyNanos = Long.MAX_VALUE;
  private boolean backlogGrew;

  private long primaryChangeCount;
  private int saturationStartCount;
  private int saturationPeakCount;

  // Decaying sums over the saturated intervals.
  private double recentResults;
  private double recentNanos;

  /** The limit admits what the server completes in this time. */
  private double targetLatencyNanos;

  /** The highest rate since shedding began. */
  private double peakResultsPerNano;

  LoadShedder(Group group) {
    this.group = group;
  }

  /**
   * Returns the time that a write needs before its deadline, if recent attempts took {@code
   * latencyNanos}. That is 0 unless results have been late for a while, and more while the backlog
   * grows.
   */
  long getMarginNanos(long latencyNanos, long nowNanos) {
    if (lateNanos < DECISION_NANOS
        || nowNanos - intervalStartNanos > 2 * MAX_COUNTED_INTERVAL_NANOS) {
      return 0;
    }
    int factor = backlogGrew || group.hasRejectedRecently(nowNanos) ? 3 : 2;
    // An attempt that began before the late results may have spanned an outage.
    return factor * Math.min(latencyNanos, lateNanos);
  }

  /**
   * Returns whether a request must not join a shard's queue of {@code queueLength}. A short queue
   * passes a flooded or a stalled one. Any thread may call this.
   */
  boolean rejectsRequest(int queueLength) {
    int limit = limitCount;
    return requestCount >= limit
        && group.nanoClock.getAsLong() < limitExpiryNanos
        && (queueLength >= Math.max(1, limit / Math.max(1, nonEmptyQueueCount))
            || (nonEmptyQueueCount >= limit
                && group.nanoClock.getAsLong() < sharedBacklogEndNanos));
  }

  /** Any thread may call this. */
  void recordRejection() {
    rejectedInInterval = true;
    long nowNanos = group.nanoClock.getAsLong();
    limitExpiryNanos = nowNanos + LIMIT_LIFETIME_NANOS;
    group.rejectionNanos = nowNanos;
  }

  void recordDeadline(long deadlineNanos) {
    latestDeadlineNanos = Math.max(latestDeadlineNanos, deadlineNanos);
  }

  void recordQueueLength(int oldLength, int newLength) {
    requestCount += newLength - oldLength;
    group.requestCount += newLength - oldLength;
    nonEmptyQueueCount += Integer.signum(newLength) - Integer.signum(oldLength);
  }

  /** The backlog of a failover or a handoff ends without rejections, unless its latency is high. */
  void recordPrimaryChange() {
    group.primaryChangeCount++;
  }

  /** {@code queueLength} excludes the completed request. */
  void recordResult(int queueLength, long queuedAtNanos) {
    long nowNanos = group.nanoClock.getAsLong();
    long latencyNanos = nowNanos - queuedAtNanos;
    resultCount++;
    latencySumNanos += latencyNanos;
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    estimator.recordLatency(latencyNanos);
    if (queueLength == 0 && limitCount != UNLIMITED && latencyNanos > targetLatencyNanos) {
      sharedBacklogEndNanos = nowNanos + LIMIT_LIFETIME_NANOS;
    }
    if (nowNanos - intervalStartNanos >= intervalNanos) {
      endInterval(nowNanos);
    }
  }

  private void endInterval(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    long timeoutNanos = latestDeadlineNanos - nowNanos;
    long meanLatencyNanos = latencySumNanos / resultCount;
    estimator.endInterval(
        elapsedNanos,
        intervalNanos,
        /* idle= */ Math.max(intervalStartCount, requestCount) < MIN_QUEUE_COUNT);
    updateDurations(elapsedNanos, meanLatencyNanos, timeoutNanos);
    backlogGrew = group.requestCount > intervalStartTotalCount;
    group.recordRate((double) resultCount / elapsedNanos, nowNanos);

    // The first saturated interval may contain an outage, and understate the rate.
    double weight = saturatedIntervals > 2 || limitCount != UNLIMITED ? DECAY_FACTOR : 0;
    recentResults = weight * recentResults + resultCount;
    recentNanos = weight * recentNanos + (double) elapsedNanos;
    double resultsPerNano = recentResults / recentNanos;
    peakResultsPerNano = Math.max(resultsPerNano, limitCount == UNLIMITED ? 0 : peakResultsPerNano);
    // If the round trip outgrows the target, the limit lowers the rate, and the rate the limit.
    boolean rateHalved =
        2 * resultsPerNano < peakResultsPerNano
            && peakResultsPerNano * DECISION_NANOS >= MIN_SIGNIFICANT_COUNT;
    if (limitCount == UNLIMITED ? saturatedIntervals <= 2 : rateHalved) {
      roundTripNanos = estimator.getRoundTripNanos();
    }
    double maxTargetNanos = MAX_TARGET_TIMEOUT_SHARE * timeoutNanos;
    boolean shedding =
        limitCount == UNLIMITED
            ? isOverloaded(meanLatencyNanos, timeoutNanos, nowNanos)
            : nowNanos < limitExpiryNanos && !(rateHalved && roundTripNanos > maxTargetNanos);
    if (shedding && limitCount == UNLIMITED) {
      limitExpiryNanos = nowNanos + LIMIT_LIFETIME_NANOS;
    }
    if (limitCount == UNLIMITED || rateHalved) {
      peakResultsPerNano = resultsPerNano;
      double linkNanos =
          (double) MIN_ROUND_TRIPS_PER_INTERVAL * (rateHalved ? roundTripNanos : minLatencyNanos);
      targetLatencyNanos = Math.max((double) INTERVAL_NANOS, Math.min(linkNanos, maxTargetNanos));
    }
    group.sheddingCount.addAndGet(Boolean.compare(shedding, limitCount != UNLIMITED));
    // Fast results show free capacity, which the rate of a caller with bursts would not.
    boolean fast = limitCount != UNLIMITED && meanLatencyNanos < INTERVAL_NANOS / 8;
    double count = Math.max(resultsPerNano * targetLatencyNanos, fast ? 2.0 * limitCount : 0);
    limitCount =
        shedding
            ? Math.max(MIN_LIMIT_COUNT, (int) Math.min(Math.round(count), UNLIMITED - 1))
            : UNLIMITED;
    if (!shedding && roundTripNanos < MAX_ROUND_TRIP_NANOS) {
      intervalNanos = Math.max(INTERVAL_NANOS, MIN_ROUND_TRIPS_PER_INTERVAL * roundTripNanos);
    }
    if (saturatedIntervals == 0 || group.requestCount > saturationPeakCount * MIN_PEAK_GROWTH) {
      saturationPeakCount = group.requestCount;
    }
    rejectedInInterval = false;
    intervalStartNanos = nowNanos;
    intervalStartCount = requestCount;
    intervalStartTotalCount = group.requestCount;
    resultCount = 0;
    latencySumNanos = 0;
  }

  private void updateDurations(long elapsedNanos, long meanLatencyNanos, long timeoutNanos) {
    // The requests of a shard in an outage raise the count, but not the latency of the results.
    boolean saturated =
        limitCount == UNLIMITED
            && meanLatencyNanos > intervalNanos / 2
            && (resultCount <= intervalStartCount || meanLatencyNanos > elapsedNanos / 2);
    boolean late =
        meanLatencyNanos
            > Math.min(
                (double) (roundTripNanos + LATE_LATENCY_NANOS),
                MAX_LATENCY_TIMEOUT_SHARE * timeoutNanos);
    long countedNanos = Math.min(elapsedNanos, MAX_COUNTED_INTERVAL_NANOS);
    saturatedIntervals = saturated ? saturatedIntervals + 1 : 0;
    risingIntervals =
        meanLatencyNanos - previousLatencyNanos > elapsedNanos / 2 ? risingIntervals + 1 : 0;
    previousLatencyNanos = meanLatencyNanos;
    saturationStartCount = saturated ? saturationStartCount : group.requestCount;
    // The first late interval may be the end of an outage.
    lateNanos = late ? Math.max(1, lateNanos == 0 ? 0 : lateNanos + countedNanos) : 0;
    stableNanos =
        saturated && primaryChangeCount == group.primaryChangeCount
            ? stableNanos + countedNanos
            : 0;
    primaryChangeCount = group.primaryChangeCount;
  }

  /**
   * Predicts a wait only from the highest rate, since that of a failover or a noisy moment does not
   * last. A constant count of requests indicates a caller that limits its own concurrency.
   */
  private boolean isOverloaded(long meanLatencyNanos, long timeoutNanos, long nowNanos) {
    // Rejections for another server end the growth of the total.
    boolean growing =
        group.hasRejectedRecently(nowNanos)
            || group.requestCount
                > Math.max(
                    saturationPeakCount * MIN_PEAK_GROWTH, saturationStartCount * MIN_TOTAL_GROWTH);
    // The backlog began an interval before it saturated one.
    long durationNanos = stableNanos + intervalNanos;
    // On a long link, the results are at first those of the earlier rate, with a constant latency.
    boolean exceedsCapacity =
        risingIntervals >= MIN_RISING_INTERVALS
            && group.exceedsCapacity(
                requestCount, MAX_DURATION_TIMEOUT_SHARE * timeoutNanos, nowNanos);
    return (stableNanos >= DECISION_NANOS && (rejectedInInterval || (growing && exceedsCapacity)))
        || (growing
            && lateNanos >= DECISION_NANOS
            && (meanLatencyNanos > MAX_LATENCY_TIMEOUT_SHARE * timeoutNanos
                || durationNanos > MAX_DURATION_TIMEOUT_SHARE * timeoutNanos));
  }
}

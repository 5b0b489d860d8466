package io.gemlog.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Decides when the client rejects new writes, or new reads, for one server. Bursts, outages and
 * failovers keep their whole timeout. Once a growing backlog has delayed results by half of that
 * timeout, or has lasted for most of it without a change of a primary, or has filled the client's
 * buffer, only what the server completes in one interval may wait.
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

  /** Shedding starts after this many saturated intervals. */
  private static final int DECISION_INTERVALS = 4;

  /** A backlog is real once a request has spent this many intervals in queues. */
  private static final int MIN_QUEUEING_INTERVALS = 3;

  /** Shedding ends after this long without a rejection. */
  private static final long LIMIT_LIFETIME_NANOS = DECISION_INTERVALS * INTERVAL_NANOS;

  /** A growing backlog is an overload once results have taken this share of the timeout. */
  private static final double MAX_LATENCY_TIMEOUT_SHARE = 0.5;

  /** It is also one after this share of the timeout, if no primary has changed meanwhile. */
  private static final double MAX_DURATION_TIMEOUT_SHARE = 0.75;

  /** An interval is late if its mean latency exceeds this, or a quarter of the timeout. */
  private static final long LATE_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final double MIN_PEAK_GROWTH = 1.005;
  private static final double MIN_TOTAL_GROWTH = 1.25;
  private static final double DECAY_FACTOR = 0.75;
  private static final double MAX_TARGET_TIMEOUT_SHARE = 0.5;
  private static final int MIN_LIMIT_COUNT = 8;
  private static final int UNLIMITED = Integer.MAX_VALUE;

  /** What the shedders of one client and one kind of request share. */
  static final class Group {
    private final LongSupplier nanoClock;
    private final AtomicInteger sheddingCount;
    private int requestCount;
    private long primaryChangeCount;

    /** {@code sheddingCount} counts the shedders that have a limit. */
    Group(LongSupplier nanoClock, AtomicInteger sheddingCount) {
      this.nanoClock = nanoClock;
      this.sheddingCount = sheddingCount;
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
  private int resultCount;
  private long latencySumNanos;

  private int lateIntervals;
  private int saturatedIntervals;

  /** The saturated intervals since the latest change of a primary. */
  private int stableIntervals;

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

  /** Any thread may call this. */
  boolean isShedding() {
    return limitCount != UNLIMITED && group.nanoClock.getAsLong() < limitExpiryNanos;
  }

  /**
   * Returns whether a request must not join a shard's queue of {@code queueLength}. A short queue
   * passes a flooded or a stalled one. Any thread may call this.
   */
  boolean rejectsRequest(int queueLength) {
    int limit = limitCount;
    return requestCount >= limit
        && isShedding()
        && (queueLength >= Math.max(1, limit / Math.max(1, nonEmptyQueueCount))
            || (nonEmptyQueueCount >= limit
                && group.nanoClock.getAsLong() < sharedBacklogEndNanos));
  }

  /** Any thread may call this. */
  void recordRejection() {
    rejectedInInterval = true;
    limitExpiryNanos = group.nanoClock.getAsLong() + LIMIT_LIFETIME_NANOS;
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
    estimator.recordLatency(latencyNanos);
    if (limitCount != UNLIMITED && queueLength == 0) {
      sharedBacklogEndNanos =
          latencyNanos > targetLatencyNanos ? nowNanos + intervalNanos : Long.MIN_VALUE;
    }
    if (nowNanos - intervalStartNanos >= intervalNanos) {
      endInterval(nowNanos);
    }
  }

  private void endInterval(long nowNanos) {
    estimator.endInterval(
        nowNanos - intervalStartNanos,
        intervalNanos,
        /* idle= */ Math.max(intervalStartCount, requestCount) < MIN_LIMIT_COUNT);
    long roundTripNanos = estimator.getRoundTripNanos();
    long timeoutNanos = latestDeadlineNanos - nowNanos;
    long meanLatencyNanos = latencySumNanos / resultCount;
    // The requests of a shard in an outage raise the count, but not the latency of the results.
    boolean saturated =
        limitCount == UNLIMITED
            && resultCount <= intervalStartCount
            && meanLatencyNanos > intervalNanos / 2;
    saturatedIntervals = saturated ? saturatedIntervals + 1 : 0;
    stableIntervals =
        saturated && primaryChangeCount == group.primaryChangeCount ? stableIntervals + 1 : 0;
    primaryChangeCount = group.primaryChangeCount;
    lateIntervals =
        meanLatencyNanos > Math.min(LATE_LATENCY_NANOS, timeoutNanos / 4) ? lateIntervals + 1 : 0;
    // The first saturated interval may contain an outage, and understate the rate.
    double weight = saturatedIntervals > 2 || limitCount != UNLIMITED ? DECAY_FACTOR : 0;
    recentResults = weight * recentResults + resultCount;
    recentNanos = weight * recentNanos + (double) (nowNanos - intervalStartNanos);
    double resultsPerNano = recentResults / recentNanos;
    saturationStartCount = saturatedIntervals == 0 ? group.requestCount : saturationStartCount;
    peakResultsPerNano = Math.max(resultsPerNano, limitCount == UNLIMITED ? 0 : peakResultsPerNano);
    // If the round trip outgrows the target, the limit lowers the rate, and the rate the limit.
    boolean rateHalved = 2 * resultsPerNano < peakResultsPerNano;
    double maxTargetNanos = MAX_TARGET_TIMEOUT_SHARE * timeoutNanos;
    boolean shedding =
        limitCount == UNLIMITED
            ? saturatedIntervals >= DECISION_INTERVALS
                && (rejectedInInterval || isOverloaded(meanLatencyNanos, timeoutNanos))
            : nowNanos < limitExpiryNanos && !(rateHalved && roundTripNanos > maxTargetNanos);
    if (shedding && limitCount == UNLIMITED) {
      limitExpiryNanos = nowNanos + LIMIT_LIFETIME_NANOS;
    }
    if (limitCount == UNLIMITED || rateHalved) {
      peakResultsPerNano = resultsPerNano;
      targetLatencyNanos =
          Math.max(
              (double) intervalNanos,
              Math.min((double) MIN_ROUND_TRIPS_PER_INTERVAL * roundTripNanos, maxTargetNanos));
    }
    group.sheddingCount.addAndGet(Boolean.compare(shedding, limitCount != UNLIMITED));
    limitCount =
        shedding
            ? Math.max(MIN_LIMIT_COUNT, (int) Math.round(resultsPerNano * targetLatencyNanos))
            : UNLIMITED;
    if (!shedding && roundTripNanos < MAX_ROUND_TRIP_NANOS) {
      intervalNanos = Math.max(INTERVAL_NANOS, MIN_ROUND_TRIPS_PER_INTERVAL * roundTripNanos);
    }
    if (!saturated || group.requestCount > saturationPeakCount * MIN_PEAK_GROWTH) {
      saturationPeakCount = group.requestCount;
    }
    rejectedInInterval = false;
    intervalStartNanos = nowNanos;
    intervalStartCount = requestCount;
    resultCount = 0;
    latencySumNanos = 0;
  }

  /**
   * Judges by measured latencies only, since the rate of a failover or a noisy moment predicts
   * nothing. A constant count of requests indicates a caller that limits its own concurrency.
   */
  private boolean isOverloaded(long meanLatencyNanos, long timeoutNanos) {
    boolean growing =
        group.requestCount
            > Math.max(
                saturationPeakCount * MIN_PEAK_GROWTH, saturationStartCount * MIN_TOTAL_GROWTH);
    boolean queueing = estimator.getQueueingNanos() > MIN_QUEUEING_INTERVALS * intervalNanos;
    // The backlog began an interval before it saturated one.
    long durationNanos = (stableIntervals + 1) * intervalNanos;
    return growing
        && lateIntervals >= DECISION_INTERVALS
        && (meanLatencyNanos > MAX_LATENCY_TIMEOUT_SHARE * timeoutNanos
            || (queueing && durationNanos > MAX_DURATION_TIMEOUT_SHARE * timeoutNanos));
  }
}

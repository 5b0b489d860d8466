package io.gemlog.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.agrona.collections.MutableInteger;

/**
 * Decides when the client rejects new writes and reads for one server. Bursts and outages keep
 * their whole timeout. Once a backlog has kept growing for most of that timeout, or until it
 * threatens it, or has filled the client's buffer, only what the server completes in one interval
 * may wait. Requests count as a backlog only if their measured latency exceeds the round trip.
 *
 * <p>Callers reject on their own threads, since the loop must send the accepted requests. The loop
 * owns everything else. See journal/flow-control.md.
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

  private static final double MAX_TIMEOUT_SHARE = 0.75;
  private static final double MIN_INTERVAL_GROWTH = 1.005;
  private static final double MIN_TOTAL_GROWTH = 1.25;
  private static final double DECAY_FACTOR = 0.75;
  private static final double MAX_TARGET_TIMEOUT_SHARE = 0.5;
  private static final int MIN_LIMIT_COUNT = 8;
  private static final int UNLIMITED = Integer.MAX_VALUE;

  /** The length of one queue at its latest result, and the interval of that. */
  static final class Progress {
    private long intervalStartNanos;
    private int length;
  }

  private final LongSupplier nanoClock;
  private final AtomicInteger sheddingCount;
  private final MutableInteger totalCount;
  private final RoundTripEstimator estimator = new RoundTripEstimator();
  private volatile int limitCount = UNLIMITED;
  private volatile long limitExpiryNanos;
  private volatile boolean rejectedInInterval;

  // Other threads read these without synchronization, since a recent value suffices.
  private int requestCount;
  private int nonEmptyQueueCount;

  private long latestDeadlineNanos;
  private long intervalNanos = INTERVAL_NANOS;
  private long intervalStartNanos;
  private int intervalStartCount;
  private int resultCount;

  /** The requests in the queues that had a result in this interval. The others are in an outage. */
  private int advancingCount;

  private int saturatedIntervals;
  private int saturationStartCount;
  private int saturationPeakCount;

  // Decaying sums over the saturated intervals.
  private double recentResults;
  private double recentNanos;

  /** The limit admits what the server completes in this time. */
  private double targetLatencyNanos;

  /** The highest rate since shedding began. */
  private double peakResultsPerNano;

  /**
   * {@code sheddingCount} counts the shedders of one client that have a limit, and {@code
   * totalCount} their requests.
   */
  LoadShedder(LongSupplier nanoClock, AtomicInteger sheddingCount, MutableInteger totalCount) {
    this.totalCount = totalCount;
    this.sheddingCount = sheddingCount;
    this.nanoClock = nanoClock;
  }

  /**
   * Returns whether a request must not join a shard's queue of {@code queueLength}. A short queue
   * passes a flooded one. Any thread may call this.
   */
  boolean rejectsRequest(int queueLength) {
    int limit = limitCount;
    return limit != UNLIMITED
        && requestCount >= limit
        && queueLength >= Math.max(1, limit / Math.max(1, nonEmptyQueueCount))
        && nanoClock.getAsLong() < limitExpiryNanos;
  }

  /** Any thread may call this. */
  void recordRejection() {
    rejectedInInterval = true;
    limitExpiryNanos = nanoClock.getAsLong() + LIMIT_LIFETIME_NANOS;
  }

  void recordDeadline(long deadlineNanos) {
    latestDeadlineNanos = Math.max(latestDeadlineNanos, deadlineNanos);
  }

  void recordQueueLength(int oldLength, int newLength) {
    requestCount += newLength - oldLength;
    totalCount.value += newLength - oldLength;
    nonEmptyQueueCount += Integer.signum(newLength) - Integer.signum(oldLength);
  }

  void recordResult(Progress queue, int queueLength, long queuedAtNanos) {
    resultCount++;
    advancingCount +=
        queueLength - (queue.intervalStartNanos == intervalStartNanos ? queue.length : 0);
    queue.intervalStartNanos = intervalStartNanos;
    queue.length = queueLength;
    long nowNanos = nanoClock.getAsLong();
    estimator.recordLatency(nowNanos - queuedAtNanos);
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
    saturatedIntervals =
        resultCount <= intervalStartCount && limitCount == UNLIMITED ? saturatedIntervals + 1 : 0;
    // The first saturated interval may contain an outage, and understate the rate.
    double weight = saturatedIntervals > 2 || limitCount != UNLIMITED ? DECAY_FACTOR : 0;
    recentResults = weight * recentResults + resultCount;
    recentNanos = weight * recentNanos + (double) (nowNanos - intervalStartNanos);
    double resultsPerNano = recentResults / recentNanos;
    saturationStartCount = saturatedIntervals == 0 ? totalCount.value : saturationStartCount;
    peakResultsPerNano = Math.max(resultsPerNano, limitCount == UNLIMITED ? 0 : peakResultsPerNano);
    // If the round trip outgrows the target, the limit lowers the rate, and the rate the limit.
    boolean rateHalved = 2 * resultsPerNano < peakResultsPerNano;
    double maxTargetNanos = MAX_TARGET_TIMEOUT_SHARE * (latestDeadlineNanos - nowNanos);
    boolean shedding =
        limitCount == UNLIMITED
            ? saturatedIntervals >= DECISION_INTERVALS
                && (rejectedInInterval || isOverloaded(resultsPerNano, nowNanos))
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
    sheddingCount.addAndGet(Boolean.compare(shedding, limitCount != UNLIMITED));
    limitCount =
        shedding
            ? Math.max(MIN_LIMIT_COUNT, (int) Math.round(resultsPerNano * targetLatencyNanos))
            : UNLIMITED;
    if (!shedding && roundTripNanos < MAX_ROUND_TRIP_NANOS) {
      intervalNanos = Math.max(INTERVAL_NANOS, MIN_ROUND_TRIPS_PER_INTERVAL * roundTripNanos);
    }
    saturationPeakCount =
        Math.max(totalCount.value, saturatedIntervals == 0 ? 0 : saturationPeakCount);
    rejectedInInterval = false;
    intervalStartNanos = nowNanos;
    intervalStartCount = requestCount;
    resultCount = 0;
    advancingCount = 0;
  }

  /**
   * Returns true if {@code totalCount} has grown by {@code MIN_TOTAL_GROWTH} and the estimated
   * queueing delay exceeds {@code MAX_TIMEOUT_SHARE} of the timeout. A constant count indicates a
   * caller that limits its own concurrency.
   */
  private boolean isOverloaded(double resultsPerNano, long nowNanos) {
    double waitNanos = advancingCount / resultsPerNano;
    double maxNanos = MAX_TIMEOUT_SHARE * (latestDeadlineNanos - nowNanos);
    boolean growing =
        totalCount.value
            > Math.max(
                saturationPeakCount * MIN_INTERVAL_GROWTH, saturationStartCount * MIN_TOTAL_GROWTH);
    // Without a queue, the rate of results is that of the caller, and not the server's capacity.
    boolean queueing =
        estimator.getQueueingNanos() > MIN_QUEUEING_INTERVALS * intervalNanos
            || estimator.getQueueingNanos() + estimator.getRoundTripNanos() > maxNanos;
    return growing
        && queueing
        && waitNanos > DECISION_INTERVALS * intervalNanos
        && Math.max(waitNanos, (double) saturatedIntervals * intervalNanos) > maxNanos;
  }
}

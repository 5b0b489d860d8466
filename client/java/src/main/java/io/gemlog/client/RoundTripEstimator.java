package io.gemlog.client;

/**
 * Estimates the round trip within the measured latency of one server's requests. A queue raises the
 * latency gradually. What arrives in one step, or stays constant, counts as the round trip. Owned
 * by the loop.
 */
final class RoundTripEstimator {
  /** A latency that grows by less than this share of the elapsed time is constant. */
  private static final double MIN_GROWTH_SHARE = 0.01;

  /** The round trip approaches a constant latency by this share of the elapsed time. */
  private static final double DRIFT_SHARE = 0.05;

  private long minLatencyNanos = Long.MAX_VALUE;
  private long previousMinLatencyNanos;
  private long roundTripNanos;

  void recordLatency(long latencyNanos) {
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
  }

  /**
   * Updates the estimate from the latencies of the last {@code elapsedNanos}, of which there must
   * be one. Growth beyond {@code maxGradualNanos} is a step. {@code idle} means that too few
   * requests were incomplete to form a queue.
   */
  void endInterval(long elapsedNanos, long maxGradualNanos, boolean idle) {
    long growthNanos = minLatencyNanos - previousMinLatencyNanos;
    long increaseNanos =
        growthNanos < MIN_GROWTH_SHARE * elapsedNanos
            ? (long) (DRIFT_SHARE * elapsedNanos)
            : Math.max(0, growthNanos - maxGradualNanos);
    roundTripNanos =
        idle ? minLatencyNanos : Math.min(minLatencyNanos, roundTripNanos + increaseNanos);
    previousMinLatencyNanos = minLatencyNanos;
    minLatencyNanos = Long.MAX_VALUE;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }
}

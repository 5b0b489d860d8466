package io.gemlog.client;

/**
 * Splits the measured latency of one server's requests into the round trip and the time in queues.
 * A queue raises the latency gradually. What arrives in one step, or stays constant, counts as the
 * round trip. Owned by the loop.
 */
final class RoundTripEstimator {
  /** A latency that grows by less than this share of the elapsed time is constant. */
  private static final double MIN_GROWTH_SHARE = 0.01;

  /** The round trip approaches a constant latency by this share of the elapsed time. */
  private static final double DRIFT_SHARE = 0.05;

  private long minLatencyNanos = Long.MAX_VALUE;
  private long maxLatencyNanos;
  private long previousMinLatencyNanos;
  private long roundTripNanos;
  private long queueingNanos;

  void recordLatency(long latencyNanos) {
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
  }

  /**
   * Updates both estimates from the latencies of the last {@code elapsedNanos}, of which there must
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
    queueingNanos = maxLatencyNanos - roundTripNanos;
    previousMinLatencyNanos = minLatencyNanos;
    minLatencyNanos = Long.MAX_VALUE;
    maxLatencyNanos = 0;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns by how much the slowest request of the last interval exceeded the round trip. */
  long getQueueingNanos() {
    return queueingNanos;
  }
}

package io.gemlog.replication.peer;

import io.gemlog.protocol.cluster.SlowServer.Cause;
import io.gemlog.replication.ReplicationSettings;

/**
 * The delay that one peer adds to a write, and for how long it has been excessive. The delay is the
 * round trip of a probe beyond the distance of the peer's zone, plus the lag of the peer's disk.
 * Owned by the loop.
 */
final class PeerLatency {
  private static final int MEAN_SAMPLE_COUNT = 32;

  /** A peer that is overdue for less than a sixth of the time never becomes harmful. */
  private static final int HARM_DECAY_DIVISOR = 5;

  private final ReplicationSettings settings;
  private long probeId;
  private boolean awaitingReply;
  private boolean discounted;
  private long probeNanos;
  private long roundTripNanos;
  private long minRoundTripNanos;
  private long distanceNanos;
  private long diskLagNanos;
  private long meanNanos;

  /** The time for which the peer was overdue, less a fraction of the time for which it was not. */
  private long harmNanos;

  private boolean harmful;
  private Cause cause = Cause.SILENCE;

  PeerLatency(ReplicationSettings settings) {
    this.settings = settings;
  }

  boolean isAwaitingReply() {
    return awaitingReply;
  }

  /** Starts the wait for the reply to a probe with a new id. */
  void startProbe(long nowNanos) {
    awaitingReply = true;
    probeNanos = nowNanos;
    discounted = false;
    probeId++;
  }

  long getNextProbeId() {
    return probeId + 1;
  }

  void cancelProbe() {
    awaitingReply = false;
  }

  /** Returns the id of the unanswered probe, or 0. */
  long getUnansweredProbeId() {
    return awaitingReply ? probeId : 0;
  }

  /** Returns the age of the unanswered probe, or 0. */
  long getWaitNanos(long nowNanos) {
    return awaitingReply ? nowNanos - probeNanos : 0;
  }

  /** Discounts time during which this server was itself paused. */
  void discountPause(long pauseNanos, long nowNanos) {
    probeNanos = Math.min(nowNanos, probeNanos + pauseNanos);
    discounted |= pauseNanos > settings.getDetectorTickNanos();
  }

  /** Discards the current delay of a peer whose heartbeats already show a failure. */
  void resetDelay(long nowNanos) {
    probeNanos = nowNanos;
    discounted = true;
    roundTripNanos = 0;
    diskLagNanos = 0;
  }

  /** {@code peerPauseNanos} is the time for which the peer's event loop has just been held up. */
  void recordReply(long nowNanos, long newDiskLagNanos, long peerPauseNanos) {
    awaitingReply = false;
    roundTripNanos = nowNanos - probeNanos;
    // A discounted pause can shorten a round trip, so such a sample is no lower bound.
    if (!discounted) {
      if (minRoundTripNanos == 0 || roundTripNanos < minRoundTripNanos) {
        minRoundTripNanos = roundTripNanos;
      }
      distanceNanos = Math.min(distanceNanos, roundTripNanos);
    }
    diskLagNanos = newDiskLagNanos;
    long sampleNanos = getLastDelayNanos();
    if (sampleNanos >= settings.slowPeerDelayNanos()) {
      cause =
          2 * diskLagNanos >= sampleNanos
              ? Cause.DISK
              : 4 * peerPauseNanos >= roundTripNanos ? Cause.CPU : Cause.NETWORK;
    }
  }

  /** Returns whether the last reply was late, and neither a pause nor a disk explains that. */
  boolean wasDelayedByNetwork() {
    return cause == Cause.NETWORK
        && roundTripNanos - distanceNanos >= settings.slowPeerDelayNanos();
  }

  private long getLastDelayNanos() {
    return Math.max(0, roundTripNanos - distanceNanos) + diskLagNanos;
  }

  /** Returns the last round trip, or 0 if there has been none. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns the shortest round trip so far, or 0 if there has been none. */
  long getMinRoundTripNanos() {
    return minRoundTripNanos;
  }

  /** Returns the distance that was last set, or any shorter round trip since. */
  long getDistanceNanos() {
    return distanceNanos;
  }

  void setDistanceNanos(long nanos) {
    distanceNanos = nanos;
  }

  long getMeanNanos() {
    return meanNanos;
  }

  /**
   * Counts {@code elapsedNanos} as overdue if the current delay reaches {@code limitNanos}, or if
   * the peer is {@code lossy}.
   */
  void evaluateDelay(long nowNanos, long elapsedNanos, long limitNanos, boolean lossy) {
    long waitNanos = getWaitNanos(nowNanos) - distanceNanos;
    long delayNanos = Math.max(waitNanos, getLastDelayNanos());
    meanNanos +=
        (Math.min(delayNanos, settings.failureTimeoutNanos()) - meanNanos) / MEAN_SAMPLE_COUNT;
    boolean overdue = lossy || delayNanos >= limitNanos;
    long maxHarmNanos = settings.slowPeerTimeoutNanos();
    harmNanos =
        Math.clamp(
            harmNanos + (overdue ? elapsedNanos : -elapsedNanos / HARM_DECAY_DIVISOR),
            0,
            maxHarmNanos);
    harmful = harmNanos == maxHarmNanos || (harmful && harmNanos > 0);
    if (waitNanos >= settings.soleFailureTimeoutNanos()) {
      cause = Cause.SILENCE;
    } else if (lossy) {
      cause = Cause.NETWORK;
    }
  }

  boolean hasRecentHarm() {
    return harmNanos > 0;
  }

  /** Returns whether the peer is at least a third of the way to being harmful. */
  boolean isLate() {
    return harmful || 3 * harmNanos >= settings.slowPeerTimeoutNanos();
  }

  /** Returns whether the harm has reached {@code slow-peer-timeout}, and not yet returned to 0. */
  boolean isHarmful() {
    return harmful;
  }

  Cause getCause() {
    return cause;
  }
}

package io.gemlog.replication.peer;

import io.gemlog.protocol.cluster.PeerDelay.Lateness;
import io.gemlog.protocol.cluster.SlowServer.Cause;
import io.gemlog.replication.ReplicationSettings;
import java.util.concurrent.TimeUnit;

/**
 * The delay that one peer adds to a write, and for how long it has been excessive. The delay is the
 * round trip of a probe beyond the distance of the peer's zone, plus the lag of the peer's disk.
 * Owned by the loop.
 */
final class PeerLatency {
  private static final int MEAN_SAMPLE_COUNT = 32;

  /** A peer that is overdue for less than an eleventh of the time accumulates no overdue time. */
  private static final int OVERDUE_DECAY_DIVISOR = 10;

  /** This fraction of {@code slow-peer-timeout} makes the lateness {@link Lateness#REPEATED}. */
  private static final int REPEATED_DIVISOR = 8;

  /**
   * The time constant of {@link #overdueFraction}, and the time without delays that clears any
   * level.
   */
  private static final long HISTORY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * Overdue time takes this multiple off the time without delays. If it reset that, the occasional
   * pauses of a crowded machine would keep a recovered peer slow.
   */
  private static final int SETBACK_FACTOR = 15;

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
  private long overdueNanos;

  /** What the unanswered probe has added to {@link #overdueNanos}. */
  private long probeOverdueNanos;

  private long withinLimitNanos;
  private double overdueFraction;
  private Lateness lateness = Lateness.NONE;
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
    probeOverdueNanos = 0;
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

  /** Discards the current delay of a peer whose heartbeats show a failure, which is no slowness. */
  void resetDelay(long nowNanos) {
    overdueNanos = Math.max(0, overdueNanos - probeOverdueNanos);
    probeOverdueNanos = 0;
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
   * Counts {@code elapsedNanos} as overdue if the current delay reaches {@code limitNanos}. Returns
   * whether it did, or the lateness has just ended.
   */
  boolean evaluateDelay(long nowNanos, long elapsedNanos, long limitNanos) {
    long waitNanos = getWaitNanos(nowNanos) - distanceNanos;
    long delayNanos = Math.max(waitNanos, getLastDelayNanos());
    meanNanos +=
        (Math.min(delayNanos, settings.failureTimeoutNanos()) - meanNanos) / MEAN_SAMPLE_COUNT;
    boolean overdue = delayNanos >= limitNanos;
    overdueFraction += ((overdue ? 1 : 0) - overdueFraction) * elapsedNanos / HISTORY_NANOS;
    withinLimitNanos =
        Math.clamp(
            withinLimitNanos + (overdue ? -SETBACK_FACTOR : 1) * elapsedNanos, 0, HISTORY_NANOS);
    if (overdue) {
      long addedNanos = Math.min(elapsedNanos, settings.slowPeerTimeoutNanos() - overdueNanos);
      overdueNanos += addedNanos;
      probeOverdueNanos += awaitingReply ? addedNanos : 0;
    } else if (withinLimitNanos < HISTORY_NANOS) {
      overdueNanos = Math.max(0, overdueNanos - elapsedNanos / OVERDUE_DECAY_DIVISOR);
    } else {
      overdueNanos = 0;
    }
    if (waitNanos >= settings.soleFailureTimeoutNanos()) {
      cause = Cause.SILENCE;
    }
    Lateness previous = lateness;
    lateness = classifyOverdueTime();
    return overdue || (lateness == Lateness.NONE && previous != Lateness.NONE);
  }

  private Lateness classifyOverdueTime() {
    if (overdueNanos == settings.slowPeerTimeoutNanos()
        || (lateness == Lateness.LASTING && overdueNanos > 0)) {
      return Lateness.LASTING;
    }
    if (REPEATED_DIVISOR * overdueNanos >= settings.slowPeerTimeoutNanos()) {
      return Lateness.REPEATED;
    }
    return overdueNanos > 0 ? Lateness.BRIEF : Lateness.NONE;
  }

  Lateness getLateness() {
    return lateness;
  }

  int getOverduePermille() {
    return (int) Math.round(1000 * overdueFraction);
  }

  /** Returns whether the peer is at least a third of the way to {@link Lateness#LASTING}. */
  boolean isLate() {
    return lateness == Lateness.LASTING || 3 * overdueNanos >= settings.slowPeerTimeoutNanos();
  }

  Cause getCause() {
    return cause;
  }
}

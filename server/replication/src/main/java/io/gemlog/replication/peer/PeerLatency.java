package io.gemlog.replication.peer;

import io.gemlog.protocol.cluster.SlowServer.Cause;
import java.util.concurrent.TimeUnit;

/**
 * The delay that one peer adds to a write, and the harm that it has done recently. The delay is the
 * round trip of a probe beyond the distance of the peer's zone, plus the lag of the peer's disk.
 * Owned by the loop.
 */
final class PeerLatency {
  private static final int MEAN_SAMPLE_COUNT = 32;

  /** The harm of being overdue once: this much, plus a multiple of the time, up to a limit. */
  private static final long INCIDENT_HARM_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int HARM_PER_OVERDUE_TIME = 4;

  /** Harm wears off in real time. One stall never exceeds this, so it delays no readmission. */
  private static final long TOLERATED_HARM_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** Four stalls in quick succession reach this, or 0.6 s with a high mean. */
  private static final long CHRONIC_HARM_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  private static final long MAX_HARM_NANOS = TimeUnit.SECONDS.toNanos(4);

  private long probeId;
  private boolean awaitingReply;
  private long probeNanos;
  private long roundTripNanos;
  private long distanceNanos;
  private long diskLagNanos;
  private long peakNanos;
  private long meanNanos;
  private long timeoutNanos = Long.MAX_VALUE;
  private long harmNanos;
  private long incidentHarmNanos;
  private long delayNanos;
  private boolean late;
  private boolean overdue;
  private boolean harmful;
  private Cause cause = Cause.SILENCE;

  /** Returns whether the last probe is answered, and at least {@code minAgeNanos} old. */
  boolean isProbeDue(long nowNanos, long minAgeNanos) {
    return !awaitingReply && nowNanos - probeNanos >= minAgeNanos;
  }

  /** Returns the id of a new probe. */
  long startProbe(long nowNanos) {
    awaitingReply = true;
    probeNanos = nowNanos;
    return ++probeId;
  }

  void cancelProbe() {
    awaitingReply = false;
  }

  /** Returns the id of the unanswered probe, or 0. */
  long getUnansweredProbeId() {
    return awaitingReply ? probeId : 0;
  }

  /** Discounts time during which this server was itself paused. */
  void discountPause(long pauseNanos, long nowNanos) {
    probeNanos = Math.min(nowNanos, probeNanos + pauseNanos);
  }

  /** {@code peerPauseNanos} is the time for which the peer's event loop has just been held up. */
  void recordReply(long nowNanos, long newDiskLagNanos, long peerPauseNanos) {
    awaitingReply = false;
    roundTripNanos = nowNanos - probeNanos;
    diskLagNanos = newDiskLagNanos;
    long sampleNanos = getLastDelayNanos();
    peakNanos = Math.max(peakNanos, sampleNanos);
    meanNanos += (Math.min(sampleNanos, timeoutNanos) - meanNanos) / MEAN_SAMPLE_COUNT;
    if (sampleNanos >= timeoutNanos / 4) {
      cause =
          2 * diskLagNanos >= sampleNanos
              ? Cause.DISK
              : 4 * peerPauseNanos >= roundTripNanos ? Cause.CPU : Cause.NETWORK;
    }
  }

  long getLastDelayNanos() {
    return Math.max(0, roundTripNanos - distanceNanos) + diskLagNanos;
  }

  /** Returns the last round trip, or 0 if there has been none. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  void setDistanceNanos(long nanos) {
    distanceNanos = nanos;
  }

  long getPeakNanos() {
    return peakNanos;
  }

  void decayPeak(double factor, long maxNanos) {
    peakNanos = (long) (factor * Math.min(peakNanos, maxNanos));
  }

  long getMeanNanos() {
    return meanNanos;
  }

  /** Compares the current delay with {@code newTimeoutNanos}, and the mean with its limit. */
  void evaluateDelay(long nowNanos, long elapsedNanos, long newTimeoutNanos, long meanLimitNanos) {
    timeoutNanos = newTimeoutNanos;
    long waitNanos = awaitingReply ? nowNanos - probeNanos - distanceNanos : 0;
    delayNanos = Math.max(waitNanos, diskLagNanos);
    late = delayNanos >= timeoutNanos / 2;
    overdue =
        delayNanos >= timeoutNanos
            || meanNanos >= meanLimitNanos
            || (overdue && (late || getLastDelayNanos() >= timeoutNanos / 2));
    if (!overdue) {
      incidentHarmNanos = 0;
      harmNanos = Math.max(0, harmNanos - elapsedNanos);
      harmful &= harmNanos > 0;
      return;
    }
    if (harmNanos == 0 && waitNanos >= timeoutNanos) {
      cause = Cause.SILENCE;
    }
    long addedNanos = HARM_PER_OVERDUE_TIME * elapsedNanos;
    if (incidentHarmNanos == 0) {

      addedNanos = INCIDENT_HARM_NANOS;
    } else if (meanNanos < meanLimitNanos) {
      addedNanos = Math.clamp(TOLERATED_HARM_NANOS - incidentHarmNanos, 0, addedNanos);
    }

    incidentHarmNanos += addedNanos;
    harmNanos = Math.min(harmNanos + addedNanos, MAX_HARM_NANOS);
    harmful |= harmNanos > TOLERATED_HARM_NANOS;
  }

  /** Returns whether the peer is halfway to being overdue, or was overdue a short time ago. */
  boolean isLate() {
    return late || harmNanos > 0;
  }

  boolean isOverdue() {
    return overdue;
  }

  /** Returns whether the peer is overdue often, or on average. */
  boolean isHarmful() {
    return harmful;
  }

  boolean isChronicallySlow() {
    return harmNanos >= CHRONIC_HARM_NANOS;
  }

  /** Returns the delay at the last evaluation. */
  long getDelayNanos() {
    return delayNanos;
  }

  Cause getCause() {
    return cause;
  }
}

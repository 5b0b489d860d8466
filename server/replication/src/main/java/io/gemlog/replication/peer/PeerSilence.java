package io.gemlog.replication.peer;

import io.gemlog.replication.ReplicationSettings;
import java.util.concurrent.TimeUnit;

/**
 * For how long one peer has sent nothing since a request, and the <i>noise</i>: the silences that
 * it has survived. Owned by the loop.
 */
final class PeerSilence {
  private static final long NOT_WAITING = Long.MAX_VALUE;

  /** A process that has just started compiles its code and grows its heap. */
  private static final long INITIAL_NOISE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A burst of noise raises the threshold at once, to this multiple of the silence. */
  private static final int BURST_FACTOR = 2;

  private static final long BURST_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Pauses that recur, such as the host's, keep the threshold at this multiple. */
  private static final double RECURRING_FACTOR = 1.3;

  private static final long RECURRING_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** One silence may be a fault, so it raises the lasting threshold by at most this factor. */
  private static final double MAX_RECURRING_STEP = 1.5;

  /** A wait that starts this soon after a notice may be for the announced pause. */
  private static final long NOTICE_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private final ReplicationSettings settings;
  private long noticeExpiryNanos;
  private long announcedPauseNanos;
  private boolean waitWasAnnounced;
  private long waitStartNanos = NOT_WAITING;
  private long silenceNanos;

  /**
   * False if the silence was announced, or has reached the failure timeout. In {@link
   * #stopWaiting}, those rare cases would discard the compiled path of all peer messages.
   */
  private boolean isNoise;

  private long lastReportNanos = Long.MIN_VALUE;
  private long receivedBytes;
  private final DecayingPeak burstThreshold = new DecayingPeak(BURST_HALF_LIFE_NANOS);
  private final DecayingPeak recurringThreshold = new DecayingPeak(RECURRING_HALF_LIFE_NANOS);

  PeerSilence(ReplicationSettings settings, long nowNanos) {
    this.settings = settings;
    burstThreshold.raiseValue(BURST_FACTOR * INITIAL_NOISE_NANOS, nowNanos);
  }

  boolean isWaiting() {
    return waitStartNanos != NOT_WAITING;
  }

  void expectPause(long pauseNanos, long nowNanos) {
    announcedPauseNanos = Math.clamp(pauseNanos, 0, settings.failureTimeoutNanos() / 2);
    noticeExpiryNanos = nowNanos + NOTICE_LIFETIME_NANOS;
  }

  /** Returns the threshold of the current wait without any noise. */
  long getMinThresholdNanos() {
    return settings.minSuspensionTimeoutNanos() + (waitWasAnnounced ? announcedPauseNanos : 0);
  }

  void startWaiting(long nowNanos, long newReceivedBytes) {
    waitStartNanos = nowNanos;
    waitWasAnnounced = nowNanos < noticeExpiryNanos;
    receivedBytes = newReceivedBytes;
  }

  /** Returns the silence as of the last {@link #update}. */
  long getSilenceNanos() {
    return silenceNanos;
  }

  /**
   * Measures the silence of a peer that {@link #isWaiting}, without the {@code pauseNanos} for
   * which this server was paused. A part of a large message ends it too.
   */
  void update(long nowNanos, long pauseNanos, long newReceivedBytes) {
    if (newReceivedBytes > receivedBytes) {
      stopWaiting();
    } else {
      waitStartNanos = Math.min(nowNanos, waitStartNanos + pauseNanos);
      silenceNanos = nowNanos - waitStartNanos;
      isNoise =
          silenceNanos > 0 && !waitWasAnnounced && silenceNanos < settings.failureTimeoutNanos();
    }
  }

  /** Ends the wait, and raises the thresholds if the silence was noise. */
  void stopWaiting() {
    if (isNoise) {
      long endNanos = waitStartNanos + silenceNanos;
      burstThreshold.raiseValue(BURST_FACTOR * silenceNanos, endNanos);
      long currentNanos =
          Math.max(settings.minSuspensionTimeoutNanos(), recurringThreshold.getValue(endNanos));
      recurringThreshold.raiseValue(
          (long) Math.min(RECURRING_FACTOR * silenceNanos, MAX_RECURRING_STEP * currentNanos),
          endNanos);
    }
    cancelWait();
  }

  void recordReport(long nowNanos) {
    lastReportNanos = nowNanos;
  }

  /** Returns whether a silence exceeded its threshold until shortly before {@code timeNanos}. */
  boolean wasSilentAt(long timeNanos) {
    return lastReportNanos >= timeNanos - settings.failureTimeoutNanos();
  }

  void cancelWait() {
    waitStartNanos = NOT_WAITING;
    silenceNanos = 0;
    isNoise = false;
  }

  long getBurstThresholdNanos(long nowNanos) {
    return burstThreshold.getValue(nowNanos);
  }

  long getRecurringThresholdNanos(long nowNanos) {
    return recurringThreshold.getValue(nowNanos);
  }
}

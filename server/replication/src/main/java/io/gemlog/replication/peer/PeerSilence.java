package io.gemlog.replication.peer;

import io.gemlog.replication.ReplicationSettings;
import java.util.concurrent.TimeUnit;

/**
 * For how long one peer has sent nothing since a request, and its <i>noise</i>: the longest such
 * silence that it has recently survived. Owned by the loop.
 */
final class PeerSilence {
  private static final long NOT_WAITING = Long.MAX_VALUE;

  /** A process that has just started compiles its code and grows its heap. */
  private static final long INITIAL_NOISE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long NOISE_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ReplicationSettings settings;
  private long waitStartNanos = NOT_WAITING;
  private long silenceNanos;
  private long receivedBytes;
  private long noiseNanos = INITIAL_NOISE_NANOS;
  private long noiseTimeNanos;

  PeerSilence(ReplicationSettings settings, long nowNanos) {
    this.settings = settings;
    this.noiseTimeNanos = nowNanos;
  }

  boolean isWaiting() {
    return waitStartNanos != NOT_WAITING;
  }

  void startWaiting(long nowNanos, long newReceivedBytes) {
    waitStartNanos = nowNanos;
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
    }
  }

  /** Ends the wait. A silence that has reached the failure timeout was a failure, and no noise. */
  void stopWaiting() {
    if (silenceNanos > 0 && silenceNanos < settings.failureTimeoutNanos()) {
      long endNanos = waitStartNanos + silenceNanos;
      noiseNanos = Math.max(getNoiseNanos(endNanos), silenceNanos);
      noiseTimeNanos = endNanos;
    }
    cancelWait();
  }

  void cancelWait() {
    waitStartNanos = NOT_WAITING;
    silenceNanos = 0;
  }

  long getNoiseNanos(long nowNanos) {
    double halfLifeCount = (double) Math.max(0, nowNanos - noiseTimeNanos) / NOISE_HALF_LIFE_NANOS;
    return (long) (noiseNanos * StrictMath.pow(0.5, halfLifeCount));
  }
}

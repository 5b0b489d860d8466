package io.gemlog.http.stream.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/**
 * Decides when a silent {@link LogTail} must prove that this server still reaches its log. A server
 * that is cut off from its cluster answers pings, and its subscriptions look idle. Owned by the
 * loop. See journal/idle-tabs.md.
 */
final class TailProbe {
  static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final long ACTIVITY_WINDOW_NANOS = MILLISECONDS.toNanos(30_000);
  private static final long ACTIVE_SILENCE_NANOS = MILLISECONDS.toNanos(2500);
  private static final long IDLE_SILENCE_NANOS = MILLISECONDS.toNanos(22_500);

  /** When the tail started, or last had an entry. */
  private long activeNanos;

  private long probedNanos;

  TailProbe(long nowNanos) {
    activeNanos = nowNanos;
  }

  void recordEntry(long nowNanos) {
    activeNanos = nowNanos;
  }

  /** Returns whether a probe is due, which the caller must then send. */
  boolean tryStartProbe(long nowNanos) {
    long inactiveNanos = nowNanos - activeNanos;
    boolean due =
        inactiveNanos < ACTIVITY_WINDOW_NANOS
            ? inactiveNanos >= ACTIVE_SILENCE_NANOS
            : nowNanos - probedNanos >= IDLE_SILENCE_NANOS;
    if (due) {
      probedNanos = nowNanos;
    }
    return due;
  }
}

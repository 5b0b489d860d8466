package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Tells whether the view was current within the last {@link Revocation#MAX_DELAY_NANOS}, which
 * tokens need. No other decision may depend on it. The evidence is an answer to a ping, and counts
 * from the time of the ping, since the answer may have waited in a paused process. Owned by the
 * loop. See journal/token-checks-at-the-work.md and journal/revocation-at-a-paused-server.md.
 */
public final class ViewLease {
  /** With one ping a second, the answer to an earlier one is too old to extend the lease. */
  private static final int MAX_UNANSWERED_PINGS = 4;

  private static final long NONE = Long.MIN_VALUE;

  /** A larger step of the wall clock ahead of the monotonic one may have been a suspension. */
  private static final long MAX_CLOCK_STEP_MILLIS = 1_000;

  /** After a suspension, the cluster's clock is behind until the peers have been read again. */
  private static final long CLOCK_READING_NANOS = 2 * ClusterClock.READING_INTERVAL_NANOS;

  private final LongSupplier nanoClock;
  private final LongSupplier wallClock;
  private final ClusterView view;
  private final AtomicLong requiredIndex = new AtomicLong();
  private volatile long appliedIndex;
  private volatile long expiryNanos = NONE;

  /** The wall clock less the monotonic one, at the last ping. */
  private volatile long clockOffsetMillis;

  private long minPingNanos = NONE;

  /** The expiry that applies once the view has reached {@link #pendingIndex}. */
  private long pendingExpiryNanos = NONE;

  private long pendingIndex;

  ViewLease(LongSupplier nanoClock, LongSupplier wallClock, ClusterView view) {
    this.nanoClock = nanoClock;
    this.wallClock = wallClock;
    this.view = view;
    this.clockOffsetMillis = readClockOffsetMillis();
  }

  /** Any thread may call this. */
  public boolean isValid() {
    return readClockOffsetMillis() - clockOffsetMillis <= MAX_CLOCK_STEP_MILLIS
        && nanoClock.getAsLong() < expiryNanos
        && appliedIndex >= requiredIndex.get();
  }

  /** Suspends the lease until the view has reached {@code index}. Any thread may call this. */
  public void requireIndex(long index) {
    requiredIndex.accumulateAndGet(index, Math::max);
  }

  private long readClockOffsetMillis() {
    return wallClock.getAsLong() - TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong());
  }

  private void endLeaseAfterClockStep() {
    long offsetMillis = readClockOffsetMillis();
    if (offsetMillis - clockOffsetMillis > MAX_CLOCK_STEP_MILLIS) {
      expiryNanos = NONE;
      pendingExpiryNanos = NONE;
      minPingNanos = nanoClock.getAsLong() + CLOCK_READING_NANOS;
    }
    clockOffsetMillis = offsetMillis;
  }

  /** Starts the lease of a view that the leader has just supplied. */
  public void startLease() {
    appliedIndex = view.getIndex();
    expiryNanos = nanoClock.getAsLong() + Revocation.MAX_DELAY_NANOS;
  }

  /** Call it after each change of the view, once other threads can see its revocations. */
  public void applyPendingAnswer() {
    appliedIndex = view.getIndex();
    if (view.getIndex() >= pendingIndex) {
      expiryNanos = Math.max(expiryNanos, pendingExpiryNanos);
      pendingExpiryNanos = NONE;
    }
  }

  private void recordAnswer(long pingNanos, long viewIndex) {
    if (pingNanos < minPingNanos) {
      return;
    }
    long nextExpiryNanos = pingNanos + Revocation.MAX_DELAY_NANOS;
    if (view.getIndex() >= viewIndex) {
      expiryNanos = Math.max(expiryNanos, nextExpiryNanos);
    } else if (pendingExpiryNanos <= Math.max(expiryNanos, nanoClock.getAsLong())) {
      // Replacing a useful answer would starve a view that always lags.
      pendingExpiryNanos = nextExpiryNanos;
      pendingIndex = viewIndex;
    }
  }

  /** The pings of one connection, which are answered in order. */
  public final class PingQueue {
    private final long[] pingNanos = new long[MAX_UNANSWERED_PINGS];
    private long pingCount;
    private long answerCount;

    public void recordPing() {
      endLeaseAfterClockStep();
      pingNanos[(int) (pingCount++ % MAX_UNANSWERED_PINGS)] = nanoClock.getAsLong();
    }

    /** Takes the next answer, whose {@code viewIndex} counts only if {@code isEvidence}. */
    public void recordPong(long viewIndex, boolean isEvidence) {
      if (answerCount < pingCount) {
        long number = answerCount++;
        if (isEvidence && pingCount - number <= MAX_UNANSWERED_PINGS) {
          recordAnswer(pingNanos[(int) (number % MAX_UNANSWERED_PINGS)], viewIndex);
        }
      }
    }
  }

  public PingQueue createPingQueue() {
    return new PingQueue();
  }
}

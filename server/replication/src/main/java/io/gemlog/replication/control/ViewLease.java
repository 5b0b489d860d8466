package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import java.util.function.LongSupplier;

/**
 * Tells whether the view was current within the last {@link Revocation#MAX_DELAY_NANOS}, which
 * tokens need. No other decision may depend on it. The evidence is an answer to a ping, and counts
 * from the time of the ping, since the answer may have waited in a paused process. Owned by the
 * loop. See journal/revocation-at-a-paused-server.md.
 */
public final class ViewLease {
  /** With one ping a second, the answer to an earlier one is too old to extend the lease. */
  private static final int MAX_UNANSWERED_PINGS = 4;

  private static final long NONE = Long.MIN_VALUE;

  private final LongSupplier nanoClock;
  private final ClusterView view;
  private volatile long expiryNanos = NONE;

  /** The expiry that applies once the view has reached {@link #pendingIndex}. */
  private long pendingExpiryNanos = NONE;

  private long pendingIndex;

  ViewLease(LongSupplier nanoClock, ClusterView view) {
    this.nanoClock = nanoClock;
    this.view = view;
  }

  /** Any thread may call this. */
  public boolean isValid() {
    return nanoClock.getAsLong() < expiryNanos;
  }

  /** Starts the lease of a view that the leader has just supplied. */
  public void startLease() {
    expiryNanos = nanoClock.getAsLong() + Revocation.MAX_DELAY_NANOS;
  }

  /** Call it after each change of the view, once other threads can see its revocations. */
  public void applyPendingAnswer() {
    if (view.getIndex() >= pendingIndex) {
      expiryNanos = Math.max(expiryNanos, pendingExpiryNanos);
      pendingExpiryNanos = NONE;
    }
  }

  private void recordAnswer(long pingNanos, long viewIndex) {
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

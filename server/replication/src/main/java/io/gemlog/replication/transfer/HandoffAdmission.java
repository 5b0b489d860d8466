package io.gemlog.replication.transfer;

import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FairExecutor.Priority;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides which of the offered primaries this server accepts. It takes a few per interval, and the
 * interval grows with the time for which its reads wait, which covers uncompiled code and a lack of
 * cores. It also grows with the subscriptions that arrive. Owned by the loop. See
 * journal/returning-server.md.
 */
public final class HandoffAdmission {
  static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Even a saturated server reaches its share of the primaries, since the others may be too. */
  static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The interval as a multiple of the wait of a read. */
  static final int WAIT_FACTOR = 10;

  /** The next collections copy each new subscription, so this limits their pauses. */
  static final long NANOS_PER_SUBSCRIPTION = TimeUnit.MICROSECONDS.toNanos(60);

  /** Flushes that lack CPU time or bandwidth catch up briefly between their backlogs. */
  static final long FLUSH_BACKLOG_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** An interval admits one handoff for this many replicas. */
  static final int REPLICAS_PER_HANDOFF = 64;

  private final EventLoop loop;
  private final LongSupplier subscriptionCount;
  private int handoffsPerInterval = 1;
  private int admittedCount;
  private long intervalStartNanos;
  private long startSubscriptionCount;
  private long flushBacklogEndNanos;

  // A task that queues like a read, and what the previous one has waited.
  private boolean probing;
  private long probeStartNanos;
  private long probeWaitNanos;

  public HandoffAdmission(EventLoop loop, LongSupplier subscriptionCount) {
    this.loop = loop;
    this.subscriptionCount = subscriptionCount;
    this.intervalStartNanos = loop.getNanoTime();
    this.flushBacklogEndNanos = intervalStartNanos;
  }

  public void onTick(int replicaCount, boolean flushesBehind) {
    handoffsPerInterval = Math.max(1, Math.ceilDiv(replicaCount, REPLICAS_PER_HANDOFF));
    if (flushesBehind) {
      flushBacklogEndNanos = loop.getNanoTime() + FLUSH_BACKLOG_DELAY_NANOS;
    }
  }

  /** Returns whether the flushes of this server are behind, or have recently been. */
  public boolean hasFlushBacklog() {
    return loop.getNanoTime() - flushBacklogEndNanos < 0;
  }

  /**
   * Returns whether to accept a primary now, and counts it if so. An {@code urgent} offer does not
   * wait for the flushes.
   */
  public boolean tryAdmitHandoff(boolean urgent) {
    long nowNanos = loop.getNanoTime();
    if (!probing) {
      probing = true;
      probeStartNanos = nowNanos;
      loop.executeFairly(Priority.READ, this::finishProbe);
    }
    long waitNanos = Math.max(probeWaitNanos, nowNanos - probeStartNanos);
    long addedCount = subscriptionCount.getAsLong() - startSubscriptionCount;
    long intervalNanos = Math.max(WAIT_FACTOR * waitNanos, NANOS_PER_SUBSCRIPTION * addedCount);
    if (nowNanos - intervalStartNanos
        >= Math.clamp(intervalNanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS)) {
      intervalStartNanos = nowNanos;
      startSubscriptionCount += addedCount;
      admittedCount = 0;
    }
    boolean admitted = admittedCount < handoffsPerInterval && (urgent || !hasFlushBacklog());
    admittedCount += admitted ? 1 : 0;
    return admitted;
  }

  private void finishProbe() {
    probing = false;
    probeWaitNanos = loop.getNanoTime() - probeStartNanos;
  }
}

package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.runtime.EventLoop;
import io.gemlog.server.tenant.StepQueue;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * The memory for the timers of all of a server's {@link LogExpiry}s. It holds those that are due
 * first, so a full share delays none of them. Owned by the loop. See journal/expiry-scans.md.
 */
final class ExpiryTimers {
  /** A timer and its entries in three collections, without the bytes of its name. */
  private static final int TIMER_BYTES = 232;

  private static final long MIN_SCAN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  static final Comparator<Timer> DUE_ORDER =
      Comparator.<Timer>comparingLong(timer -> timer.dueNanos).thenComparing(timer -> timer.name);

  static final class Timer {
    final LogExpiry owner;
    final LogName name;
    long accessNanos;

    /** The {@link LogExpiry.AccessTimes#getSkippedNanos} at or after the access. */
    long skippedNanos;

    long retentionDueNanos = LogRetention.NO_CHECK;

    /** Changes only while the timer is in no sorted set. */
    long dueNanos = Long.MAX_VALUE;

    Timer(LogExpiry owner, LogName name, long accessNanos, long skippedNanos) {
      this.owner = owner;
      this.name = name;
      this.accessNanos = accessNanos;
      this.skippedNanos = skippedNanos;
    }
  }

  /** Runs the {@link ExpiryScan}s of all shards in turn. */
  final StepQueue scans;

  private final long limitBytes;
  private final NavigableSet<Timer> timers = new TreeSet<>(DUE_ORDER);
  private long usedBytes;

  ExpiryTimers(EventLoop loop, long limitBytes) {
    this.scans = new StepQueue(loop, MIN_SCAN_PAUSE_NANOS);
    this.limitBytes = limitBytes;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  boolean hasCapacity(LogName name) {
    return usedBytes + getTimerBytes(name) <= limitBytes;
  }

  /** Adds {@code timer}, and evicts those that are due last, which may include it. */
  void addTimer(Timer timer) {
    if (timers.add(timer)) {
      usedBytes += getTimerBytes(timer.name);
    }
    while (usedBytes > limitBytes) {
      Timer evicted = timers.last();
      removeTimer(evicted);
      evicted.owner.handleEviction(evicted);
    }
  }

  void removeTimer(Timer timer) {
    if (timers.remove(timer)) {
      usedBytes -= getTimerBytes(timer.name);
    }
  }

  private static int getTimerBytes(LogName name) {
    return TIMER_BYTES + name.getBytes().length;
  }
}

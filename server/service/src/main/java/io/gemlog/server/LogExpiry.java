package io.gemlog.server;

import static io.gemlog.protocol.LifecycleProperties.EXPIRES_AT_MILLIS;
import static io.gemlog.protocol.LifecycleProperties.TTL_SECONDS;
import static io.gemlog.protocol.LifecycleProperties.canExpire;
import static io.gemlog.protocol.LifecycleProperties.getNumber;
import static io.gemlog.protocol.LifecycleProperties.needsTimer;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.replication.control.ClusterClock;
import io.gemlog.runtime.EventLoop;
import io.gemlog.server.ExpiryTimers.Timer;
import io.gemlog.storage.ShardStorage;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Decides when the logs of one primary expire, and when {@link LogRetention} checks them. Owned by
 * the event loop.
 *
 * <p>A timer has the exact time of its log's last access. For a log without one, the {@link
 * TtlRecorder} has an upper bound. Each request tests its own log, and starts its timer. Timers are
 * only a cache of the next deadlines: an {@link ExpiryScan} finds the inherited logs, and repeats
 * when an evicted timer would be due. See journal/expiry-scans.md.
 */
final class LogExpiry {
  /** Leaves the first moment after a failover to the waiting requests. */
  private static final long SCAN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** Spreads the searches of inherited logs for aged entries over at most this long. */
  private static final long MAX_FIRST_CHECK_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final int MAX_TIMERS_PER_TICK = 256;

  /** Prevents an overflow. */
  private static final long MAX_TIMER_DELAY_NANOS = TimeUnit.DAYS.toNanos(365);

  /** Exceeds the difference between a server's own clock and the median. */
  private static final long MAX_CLOCK_STEP_MILLIS = 2_000;

  /** Short stalls delay a TTL by at most this, in which a delayed or repeated access arrives. */
  private static final long MAX_SKIPPED_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The clock of the TTLs, and what is known about a log that has no timer. */
  interface AccessTimes {
    long getNanos();

    /** Returns for how long that clock has stopped for short stalls, as opposed to outages. */
    long getSkippedNanos();

    /** Returns a time after which no primary has answered an access to a log with a TTL. */
    long getMaxAccessNanos(LogName name, LogState state);
  }

  private final EventLoop loop;
  private final ClusterClock clock;
  private final AccessTimes accessTimes;
  private final ShardStorage storage;
  private final ExpiryTimers serverTimers;
  private final ExpiryScan scan;

  /** No log without a timer was accessed after this time. */
  private long sharedAccessNanos;

  /** Has exactly the elements of {@link #timers}. */
  private final Map<LogName, Timer> timersByName = new HashMap<>();

  private final NavigableSet<Timer> timers = new TreeSet<>(ExpiryTimers.DUE_ORDER);

  /** The lowest offset of the deletion clock from the monotonic one that a timer has assumed. */
  private long clockOffsetMillis = Long.MAX_VALUE;

  // The deletes and retention checks that the scan has made due since the last tick.
  private int scannedDeleteCount;
  private int scannedCheckCount;

  LogExpiry(
      EventLoop loop,
      ClusterClock clock,
      AccessTimes accessTimes,
      ShardStorage storage,
      ExpiryTimers serverTimers) {
    this.loop = loop;
    this.clock = clock;
    this.accessTimes = accessTimes;
    this.storage = storage;
    this.serverTimers = serverTimers;
    this.sharedAccessNanos = accessTimes.getNanos();
    this.scan = new ExpiryScan(loop, storage, serverTimers.scans, this::visitScannedLog);
    scan.requestPass(
        loop.getNanoTime() + loop.getRandom().nextLong(SCAN_DELAY_NANOS, 2 * SCAN_DELAY_NANOS));
  }

  boolean isExpired(LogName name, LogState state) {
    return canExpire(state) && getRemainingNanos(getTimer(name, state), state) <= 0;
  }

  /** Restarts the TTL of a log, if it has one. */
  void recordAccess(LogName name, LogState state) {
    if (needsTimer(state)) {
      Timer timer = getTimer(name, state);
      timer.accessNanos = accessTimes.getNanos();
      timer.skippedNanos = accessTimes.getSkippedNanos();
      scheduleAfterRequest(timer, state);
    }
  }

  /** Starts the timer of a log that needs one, and does not restart its TTL. */
  void watchLog(LogName name, LogState state) {
    if (needsTimer(state)) {
      scheduleAfterRequest(getTimer(name, state), state);
    }
  }

  /** Repeats a check of the log's retention shortly. */
  void postponeRetention(LogName name) {
    LogState state = storage.getLogState(name);
    Timer timer = getTimer(name, state);
    scheduleRetention(timer, LogRetention.MIN_DELAY_NANOS);
    scheduleTimer(timer, state);
  }

  void releaseTimers() {
    scan.cancel();
    timers.forEach(serverTimers::removeTimer);
    timers.clear();
    timersByName.clear();
  }

  /** Leaves the log of a timer that has lost its memory to a scan. */
  void handleEviction(Timer timer) {
    removeTimer(timer);
    sharedAccessNanos = Math.max(sharedAccessNanos, timer.accessNanos);
    scan.requestPass(timer.dueNanos);
  }

  /**
   * Passes each log whose timer is due to {@code expirer}, which returns its resulting state, and
   * then to {@code trimmer} if its retention needs a check.
   */
  void runTimers(long nowNanos, Function<LogName, LogState> expirer, Consumer<LogName> trimmer) {
    for (int count = 0;
        count < MAX_TIMERS_PER_TICK && !timers.isEmpty() && timers.first().dueNanos <= nowNanos;
        count++) {
      Timer timer = timers.first();
      LogState state = expirer.apply(timer.name);
      removeTimer(timer);
      timer.dueNanos = Long.MAX_VALUE;
      if (needsTimer(state)) {
        boolean retentionDue = timer.retentionDueNanos <= nowNanos;
        if (retentionDue) {
          timer.retentionDueNanos = LogRetention.NO_CHECK;
        }
        scheduleTimer(timer, state);
        if (retentionDue) {
          trimmer.accept(timer.name);
        }
      }
    }
    scannedDeleteCount = 0;
    scannedCheckCount = 0;
    checkClockStep(nowNanos);
    scan.startIfDue(nowNanos);
  }

  /** After a step of the deletion clock, the timers of expiry times would be late. */
  private void checkClockStep(long nowNanos) {
    if (clockOffsetMillis < getClockOffsetMillis() - MAX_CLOCK_STEP_MILLIS) {
      clockOffsetMillis = Long.MAX_VALUE;
      scan.requestPass(nowNanos);
    }
  }

  private long getClockOffsetMillis() {
    return clock.getDeletionMillis() - TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime());
  }

  /** Returns false if the next tick already has as much work as it can do. */
  private boolean visitScannedLog(LogName name) {
    if (scannedDeleteCount >= MAX_TIMERS_PER_TICK
        || scannedCheckCount >= LogRetention.MAX_RUNNING_CHECKS) {
      return false;
    }
    LogState state = storage.getLiveLogState(name);
    if (!needsTimer(state)) {
      return true;
    }
    Timer timer = getTimer(name, state);
    long intervalNanos = LogRetention.getIntervalNanos(state);
    if (!timersByName.containsKey(name)) {
      boolean hasAgeLimit = intervalNanos != LogRetention.NO_CHECK;
      if (LogRetention.exceedsEntryLimit(state)
          || (hasAgeLimit && !serverTimers.hasCapacity(name))) {
        // A later check might be evicted again.
        scheduleRetention(timer, 0);
        scannedCheckCount++;
      } else if (hasAgeLimit) {
        scheduleRetention(
            timer, loop.getRandom().nextLong(Math.min(intervalNanos, MAX_FIRST_CHECK_NANOS)));
      }
    }
    scannedDeleteCount += isExpired(name, state) ? 1 : 0;
    scheduleTimer(timer, state);
    return true;
  }

  /** Returns the log's timer, or a new one that {@link #scheduleTimer} adds if it has work. */
  private Timer getTimer(LogName name, LogState state) {
    Timer timer = timersByName.get(name);
    return timer == null ? createTimer(name, state) : timer;
  }

  private void scheduleAfterRequest(Timer timer, LogState state) {
    boolean mayHaveAgedEntries =
        timer.dueNanos == Long.MAX_VALUE
            && LogRetention.getIntervalNanos(state) != LogRetention.NO_CHECK
            && storage.getLogState(timer.name).exists();
    if (mayHaveAgedEntries || LogRetention.exceedsEntryLimit(state)) {
      scheduleRetention(timer, LogRetention.MIN_DELAY_NANOS);
    }
    scheduleTimer(timer, state);
  }

  /** Takes effect at the next {@link #scheduleTimer}. */
  private void scheduleRetention(Timer timer, long delayNanos) {
    if (delayNanos != LogRetention.NO_CHECK) {
      timer.retentionDueNanos = Math.min(timer.retentionDueNanos, getDueNanos(delayNanos));
    }
  }

  /** Only moves a timer to an earlier time. One that fires too early is scheduled again. */
  private void scheduleTimer(Timer timer, LogState state) {
    scheduleRetention(timer, LogRetention.getIntervalNanos(state));
    long dueNanos = timer.retentionDueNanos;
    if (canExpire(state)) {
      dueNanos = Math.min(dueNanos, getDueNanos(getRemainingNanos(timer, state)));
    }
    if (getNumber(state, EXPIRES_AT_MILLIS) >= 0) {
      clockOffsetMillis = Math.min(clockOffsetMillis, getClockOffsetMillis());
    }
    if (dueNanos < timer.dueNanos) {
      removeTimer(timer);
      timer.dueNanos = dueNanos;
      timersByName.put(timer.name, timer);
      timers.add(timer);
      serverTimers.addTimer(timer);
    }
  }

  private long getDueNanos(long delayNanos) {
    return loop.getNanoTime() + Math.clamp(delayNanos, 1, MAX_TIMER_DELAY_NANOS);
  }

  private void removeTimer(Timer timer) {
    if (timersByName.remove(timer.name, timer)) {
      timers.remove(timer);
      serverTimers.removeTimer(timer);
    }
  }

  private Timer createTimer(LogName name, LogState state) {
    long accessNanos = Math.min(sharedAccessNanos, accessTimes.getMaxAccessNanos(name, state));
    return new Timer(this, name, accessNanos, accessTimes.getSkippedNanos());
  }

  private long getRemainingNanos(Timer timer, LogState state) {
    long remainingNanos = Long.MAX_VALUE;
    long ttlSeconds = getNumber(state, TTL_SECONDS);
    if (ttlSeconds >= 0) {
      long skippedNanos = accessTimes.getSkippedNanos() - timer.skippedNanos;
      long idleNanos =
          accessTimes.getNanos()
              - timer.accessNanos
              + Math.max(0, skippedNanos - MAX_SKIPPED_NANOS);
      remainingNanos = TimeUnit.SECONDS.toNanos(ttlSeconds) - idleNanos;
    }
    return Math.min(remainingNanos, getNanosUntilExpiryTime(state, clock));
  }

  /** Returns {@link Long#MAX_VALUE} for a log without {@code expires-at-millis}. */
  static long getNanosUntilExpiryTime(LogState state, ClusterClock clock) {
    long expiresAtMillis = getNumber(state, EXPIRES_AT_MILLIS);
    return expiresAtMillis < 0
        ? Long.MAX_VALUE
        : TimeUnit.MILLISECONDS.toNanos(expiresAtMillis - clock.getDeletionMillis());
  }
}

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
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.storage.ShardStorage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the logs of one primary expire, and when {@link LogRetention} checks them. Owned by
 * the event loop.
 *
 * <p>A timer has the exact time of its log's last access. For a log without one, the {@link
 * TtlRecorder} has an upper bound. Each request tests its own log, and starts its timer. Timers
 * delete the logs that get no further request, and a slow scan, which starts long after the
 * failover, finds the inherited ones. It repeats if there was no memory for a timer.
 */
final class LogExpiry implements ShardStorage.Callback<List<LogName>> {
  private static final long SCAN_DELAY_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A timer and its entries in two collections, without the bytes of its name. */
  private static final int TIMER_BYTES = 168;

  private static final int SCAN_PAGE_NAMES = 256;
  private static final int MAX_TIMERS_PER_TICK = 256;

  /** Bounds how late a timer notices that the clock has jumped past an expiry. */
  private static final long MAX_TIMER_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** The clock of the TTLs, and what is known about a log that has no timer. */
  interface AccessTimes {
    long getNanos();

    /** Returns a time after which no primary has answered an access to a log with a TTL. */
    long getMaxAccessNanos(LogName name, LogState state);
  }

  private static final class Timer {
    final LogName name;
    long accessNanos;

    long retentionDueNanos = LogRetention.NO_CHECK;

    /** Changes only while the timer is not in {@link #timers}. */
    long dueNanos = Long.MAX_VALUE;

    Timer(LogName name, long accessNanos) {
      this.name = name;
      this.accessNanos = accessNanos;
    }
  }

  private final EventLoop loop;
  private final ClusterClock clock;
  private final ShardStorage storage;
  private final MemoryAccount memory;

  private final AccessTimes accessTimes;

  /** No log without a timer was accessed after this time. */
  private long sharedAccessNanos;

  /** Has exactly the elements of {@link #timers}. */
  private final Map<LogName, Timer> timersByName = new HashMap<>();

  private final NavigableSet<Timer> timers =
      new TreeSet<>(
          Comparator.<Timer>comparingLong(timer -> timer.dueNanos)
              .thenComparing(timer -> timer.name));
  private List<LogName> scannedNames = List.of();
  private @Nullable LogName scanCursor;
  private long nextScanNanos;
  private boolean scanFinished;
  private boolean timerOmitted;

  LogExpiry(
      EventLoop loop,
      ClusterClock clock,
      AccessTimes accessTimes,
      ShardStorage storage,
      MemoryAccount memory) {
    this.accessTimes = accessTimes;
    this.memory = memory;
    this.loop = loop;
    this.clock = clock;
    this.storage = storage;
    this.sharedAccessNanos = accessTimes.getNanos();
    // A start or a failover creates many primaries at once, whose scans would otherwise coincide.
    this.nextScanNanos =
        loop.getNanoTime() + loop.getRandom().nextLong(SCAN_DELAY_NANOS, 2 * SCAN_DELAY_NANOS);
  }

  boolean isExpired(LogName name, LogState state) {
    return canExpire(state) && getRemainingNanos(name, state) <= 0;
  }

  /** Restarts the TTL of a log, if it has one. */
  void recordAccess(LogName name, LogState state) {
    if (needsTimer(state)) {
      Timer timer = findOrAddTimer(name, state, /* forced= */ false);
      if (timer == null) {
        sharedAccessNanos = accessTimes.getNanos();
      } else {
        timer.accessNanos = accessTimes.getNanos();
        scheduleAfterRequest(timer, state);
      }
    }
  }

  /** Starts the timer of a log that needs one, and does not restart its TTL. */
  void watchLog(LogName name, LogState state) {
    // The timer of an expired log ends at the next tick.
    Timer timer =
        needsTimer(state)
            ? findOrAddTimer(name, state, /* forced= */ isExpired(name, state))
            : null;
    if (timer != null) {
      scheduleAfterRequest(timer, state);
    }
  }

  /** Repeats a check of the log's retention shortly. */
  void postponeRetention(LogName name) {
    Timer timer = timersByName.get(name);
    if (timer != null) {
      scheduleRetention(timer, LogRetention.MIN_DELAY_NANOS);
    }
  }

  void releaseTimers() {
    timers.forEach(timer -> memory.addBytes(-getTimerBytes(timer.name)));
    timers.clear();
    timersByName.clear();
  }

  /**
   * Passes each log whose timer is due to {@code expirer}, which returns its resulting state, and
   * then to {@code trimmer} if its retention needs a check.
   */
  void runTimers(long nowNanos, Function<LogName, LogState> expirer, Consumer<LogName> trimmer) {
    for (int count = 0;
        count < MAX_TIMERS_PER_TICK && !timers.isEmpty() && timers.first().dueNanos <= nowNanos;
        count++) {
      Timer timer = timers.removeFirst();
      timer.dueNanos = Long.MAX_VALUE;
      LogState state = expirer.apply(timer.name);
      if (needsTimer(state)) {
        boolean retentionDue = timer.retentionDueNanos <= nowNanos;
        if (retentionDue) {
          timer.retentionDueNanos = LogRetention.NO_CHECK;
        }
        scheduleTimer(timer, state);
        if (retentionDue) {
          trimmer.accept(timer.name);
        }
      } else {
        timersByName.remove(timer.name);
        memory.addBytes(-getTimerBytes(timer.name));
      }
    }
    continueScan(nowNanos);
  }

  private void continueScan(long nowNanos) {
    for (LogName name : scannedNames) {
      watchLog(name, storage.getLogState(name));
    }
    scannedNames = List.of();
    if (scanFinished && timerOmitted) {
      scanFinished = false;
      timerOmitted = false;
      scanCursor = null;
      nextScanNanos = nowNanos + SCAN_DELAY_NANOS;
    }
    if (nowNanos >= nextScanNanos) {
      nextScanNanos = Long.MAX_VALUE;
      // A scan reads the runs, which is wasted if no log needs a timer.
      scanFinished = !storage.hasExpiringLogs();
      if (!scanFinished) {
        storage.listLogs("", scanCursor, SCAN_PAGE_NAMES, this);
      }
    }
  }

  @Override
  public void onResult(List<LogName> names) {
    scannedNames = names;
    scanFinished = names.size() < SCAN_PAGE_NAMES;
    if (!scanFinished) {
      scanCursor = names.getLast();
      nextScanNanos = loop.getNanoTime() + SCAN_INTERVAL_NANOS;
    }
  }

  @Override
  public void onUnavailable(String reason) {
    nextScanNanos = loop.getNanoTime() + SCAN_DELAY_NANOS;
  }

  /** Returns null if a new timer does not fit in memory and is not {@code forced}. */
  private @Nullable Timer findOrAddTimer(LogName name, LogState state, boolean forced) {
    Timer timer = timersByName.get(name);
    if (timer == null && (forced || memory.hasCapacity(getTimerBytes(name)))) {
      timer = new Timer(name, getAccessNanos(name, state));
      timersByName.put(name, timer);
      memory.addBytes(getTimerBytes(name));
      if (LogRetention.getIntervalNanos(state) != LogRetention.NO_CHECK) {
        scheduleRetention(timer, LogRetention.MIN_DELAY_NANOS);
      }
    }
    timerOmitted |= timer == null;
    return timer;
  }

  private static int getTimerBytes(LogName name) {
    return TIMER_BYTES + name.getBytes().length;
  }

  private void scheduleAfterRequest(Timer timer, LogState state) {
    if (LogRetention.exceedsEntryLimit(state)) {
      scheduleRetention(timer, LogRetention.MIN_DELAY_NANOS);
    }
    scheduleTimer(timer, state);
  }

  private void scheduleTimer(Timer timer, LogState state) {
    long delayNanos = Math.clamp(getRemainingNanos(timer.name, state), 1, MAX_TIMER_DELAY_NANOS);
    advanceTimer(timer, loop.getNanoTime() + delayNanos);
    scheduleRetention(timer, LogRetention.getIntervalNanos(state));
  }

  private void scheduleRetention(Timer timer, long delayNanos) {
    if (delayNanos != LogRetention.NO_CHECK) {
      timer.retentionDueNanos = Math.min(timer.retentionDueNanos, loop.getNanoTime() + delayNanos);
    }
    advanceTimer(timer, timer.retentionDueNanos);
  }

  /** Only moves a timer to an earlier time. One that fires too early is scheduled again. */
  private void advanceTimer(Timer timer, long dueNanos) {
    if (dueNanos < timer.dueNanos) {
      timers.remove(timer);
      timer.dueNanos = dueNanos;
      timers.add(timer);
    }
  }

  private long getAccessNanos(LogName name, LogState state) {
    Timer timer = timersByName.get(name);
    return timer == null
        ? Math.min(sharedAccessNanos, accessTimes.getMaxAccessNanos(name, state))
        : timer.accessNanos;
  }

  private long getRemainingNanos(LogName name, LogState state) {
    long remainingNanos = Long.MAX_VALUE;
    long ttlSeconds = getNumber(state, TTL_SECONDS);
    if (ttlSeconds >= 0) {
      long idleNanos = accessTimes.getNanos() - getAccessNanos(name, state);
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

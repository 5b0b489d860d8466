package io.gemlog.replication;

import static io.gemlog.protocol.LifecycleProperties.EXPIRES_AT_MILLIS;
import static io.gemlog.protocol.LifecycleProperties.TTL_SECONDS;
import static io.gemlog.protocol.LifecycleProperties.getNumber;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.ShardStorage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the logs of one primary expire. Owned by the event loop.
 *
 * <p>Access times are not replicated: a log that this primary has not seen counts as accessed when
 * the primary started, so a failover can extend a TTL but never shorten it. Each request tests its
 * own log. Timers only reclaim the logs that nobody requests, and a slow scan, which starts long
 * after the failover, finds the inherited ones.
 */
final class LogExpiry implements ShardStorage.Callback<List<LogName>> {
  private static final long SCAN_DELAY_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int SCAN_PAGE_NAMES = 256;
  private static final int MAX_TIMERS_PER_TICK = 256;

  /** Bounds how late a timer notices that its log was recreated with an earlier expiry. */
  private static final long MAX_TIMER_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record Timer(long dueNanos, LogName name) {}

  private final EventLoop loop;
  private final ShardStorage storage;
  private final long startNanos;

  /** Has exactly the names that {@link #timers} has. */
  private final Map<LogName, Long> accessNanos = new HashMap<>();

  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private List<LogName> scannedNames = List.of();
  private @Nullable LogName scanCursor;
  private long nextScanNanos;

  LogExpiry(EventLoop loop, ShardStorage storage) {
    this.loop = loop;
    this.storage = storage;
    this.startNanos = loop.getNanoTime();
    // A start or a failover creates many primaries at once, whose scans would otherwise coincide.
    this.nextScanNanos =
        startNanos + loop.getRandom().nextLong(SCAN_DELAY_NANOS, 2 * SCAN_DELAY_NANOS);
  }

  static boolean canExpire(LogState state) {
    return !state.properties().isEmpty()
        && (getNumber(state, TTL_SECONDS) >= 0 || getNumber(state, EXPIRES_AT_MILLIS) >= 0);
  }

  boolean isExpired(LogName name, LogState state) {
    return canExpire(state) && getRemainingNanos(name, state) <= 0;
  }

  /** Restarts the TTL of a log, if it has one. */
  void recordAccess(LogName name, LogState state) {
    if (canExpire(state) && accessNanos.put(name, loop.getNanoTime()) == null) {
      addTimer(name, state);
    }
  }

  /** Passes each log whose timer is due to {@code expirer}, which returns its resulting state. */
  void runTimers(long nowNanos, Function<LogName, LogState> expirer) {
    for (int count = 0;
        count < MAX_TIMERS_PER_TICK && !timers.isEmpty() && timers.element().dueNanos() <= nowNanos;
        count++) {
      LogName name = timers.remove().name();
      LogState state = expirer.apply(name);
      if (canExpire(state)) {
        addTimer(name, state);
      } else {
        accessNanos.remove(name);
      }
    }
    continueScan(nowNanos);
  }

  private void continueScan(long nowNanos) {
    for (LogName name : scannedNames) {
      LogState state = storage.getLogState(name);
      if (canExpire(state) && accessNanos.putIfAbsent(name, startNanos) == null) {
        addTimer(name, state);
      }
    }
    scannedNames = List.of();
    if (nowNanos >= nextScanNanos) {
      nextScanNanos = Long.MAX_VALUE;
      // A scan reads the runs, which is wasted if no log can expire.
      if (storage.hasLogProperties()) {
        storage.listLogs("", scanCursor, SCAN_PAGE_NAMES, this);
      }
    }
  }

  @Override
  public void onResult(List<LogName> names) {
    scannedNames = names;
    if (names.size() == SCAN_PAGE_NAMES) {
      scanCursor = names.getLast();
      nextScanNanos = loop.getNanoTime() + SCAN_INTERVAL_NANOS;
    }
  }

  @Override
  public void onUnavailable(String reason) {
    nextScanNanos = loop.getNanoTime() + SCAN_DELAY_NANOS;
  }

  private void addTimer(LogName name, LogState state) {
    long delayNanos = Math.clamp(getRemainingNanos(name, state), 1, MAX_TIMER_DELAY_NANOS);
    timers.add(new Timer(loop.getNanoTime() + delayNanos, name));
  }

  private long getRemainingNanos(LogName name, LogState state) {
    long remainingNanos = Long.MAX_VALUE;
    long ttlSeconds = getNumber(state, TTL_SECONDS);
    if (ttlSeconds >= 0) {
      long idleNanos = loop.getNanoTime() - accessNanos.getOrDefault(name, startNanos);
      remainingNanos = TimeUnit.SECONDS.toNanos(ttlSeconds) - idleNanos;
    }
    long expiresAtMillis = getNumber(state, EXPIRES_AT_MILLIS);
    if (expiresAtMillis >= 0) {
      remainingNanos =
          Math.min(
              remainingNanos,
              TimeUnit.MILLISECONDS.toNanos(expiresAtMillis - loop.getClockMillis()));
    }
    return remainingNanos;
  }
}

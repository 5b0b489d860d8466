package io.gemlog.server;

import static io.gemlog.protocol.LifecycleProperties.RETAIN_ENTRIES;
import static io.gemlog.protocol.LifecycleProperties.RETAIN_SECONDS;
import static io.gemlog.protocol.LifecycleProperties.getNumber;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.replication.Primary;
import io.gemlog.replication.control.ClusterClock;
import io.gemlog.storage.ShardStorage;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Trims the logs of one primary to their {@code retain-entries} and {@code retain-seconds}. The
 * timers of {@link LogExpiry} start its checks. Owned by the loop.
 */
final class LogRetention {
  static final long NO_CHECK = Long.MAX_VALUE;

  /** A busy log thus costs at most two trims a second. */
  static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** An entry outlives {@code retain-seconds} by up to this part of it. */
  private static final int INTERVAL_DIVISOR = 32;

  /** Bounds the checks that wait for the disk. */
  static final int MAX_RUNNING_CHECKS = 16;

  private static final int MAX_WAITING_CHECKS = 256;

  private final Primary primary;
  private final ClusterClock clock;
  private final PendingTail tail;

  /** Takes each log whose check must be repeated. */
  private final Consumer<LogName> onPostponed;

  private final Set<LogName> checkedLogs = new HashSet<>();
  private final SequencedSet<LogName> waitingLogs = new LinkedHashSet<>();

  /** Prevents recursion through checks that complete at once. */
  private boolean starting;

  LogRetention(
      Primary primary, ClusterClock clock, PendingTail tail, Consumer<LogName> onPostponed) {
    this.primary = primary;
    this.clock = clock;
    this.tail = tail;
    this.onPostponed = onPostponed;
  }

  static boolean exceedsEntryLimit(LogState state) {
    return getFirstByCount(state) > state.firstEntryNumber();
  }

  /** Returns the delay until a log without further writes needs a check, or {@link #NO_CHECK}. */
  static long getIntervalNanos(LogState state) {
    long seconds = getNumber(state, RETAIN_SECONDS);
    return seconds < 0 || state.firstEntryNumber() > state.lastEntryNumber()
        ? NO_CHECK
        : Math.max(MIN_DELAY_NANOS, SECONDS.toNanos(seconds) / INTERVAL_DIVISOR);
  }

  private static long getFirstByCount(LogState state) {
    long count = getNumber(state, RETAIN_ENTRIES);
    return count < 0 ? 0 : state.lastEntryNumber() - count + 1;
  }

  void checkLog(LogName name) {
    if (waitingLogs.size() < MAX_WAITING_CHECKS && !checkedLogs.contains(name)) {
      waitingLogs.add(name);
      startChecks();
    } else {
      onPostponed.accept(name);
    }
  }

  private void startChecks() {
    if (starting) {
      return;
    }
    starting = true;
    while (checkedLogs.size() < MAX_RUNNING_CHECKS
        && !waitingLogs.isEmpty()
        && primary.getState() == Primary.State.SERVING) {
      LogName name = waitingLogs.removeFirst();
      checkedLogs.add(name);
      new Check(name).searchByTime();
    }
    starting = false;
  }

  /** It decides against the pending tail once it has read what it needs. */
  private final class Check implements ShardStorage.Callback<LogName> {
    private final LogName name;
    private final ShardStorage storage = primary.getStorage();
    private final long seconds;

    /** The lower entries are older than {@link #seconds}. Numbers are never reused. */
    private long firstByTime;

    Check(LogName name) {
      this.name = name;
      this.seconds = getNumber(tail.getLivePendingState(name), RETAIN_SECONDS);
    }

    void searchByTime() {
      LogState committed = storage.getLiveLogState(name);
      if (seconds < 0 || committed.firstEntryNumber() > committed.lastEntryNumber()) {
        onResult(name);
        return;
      }
      storage.findTimeRange(
          name,
          clock.getDeletionMillis() - SECONDS.toMillis(seconds),
          Long.MAX_VALUE,
          withResultHandler(
              retained -> {
                firstByTime = retained.firstEntryNumber();
                onResult(name);
              }));
    }

    @Override
    public void onResult(LogName loaded) {
      if (primary.getState() != Primary.State.SERVING || primary.findAppendDelay() != null) {
        onUnavailable("the shard cannot write");
        return;
      }
      LogState summary = tail.getLivePendingState(name);
      long first =
          Math.max(
              getFirstByCount(summary),
              getNumber(summary, RETAIN_SECONDS) == seconds ? firstByTime : 0);
      if (first > summary.firstEntryNumber()) {
        LogState state = tail.findFullState(name);
        if (state == null) {
          storage.loadProperties(name, this);
          return;
        }
        tail.appendTrim(name, state, Math.min(first, findMaxFirstEntryNumber(state)));
      }
      checkedLogs.remove(name);
      startChecks();
    }

    @Override
    public void onUnavailable(String reason) {
      checkedLogs.remove(name);
      if (primary.getState() == Primary.State.SERVING && tail.getLivePendingState(name).exists()) {
        onPostponed.accept(name);
      }
      startChecks();
    }
  }

  private static long findMaxFirstEntryNumber(LogState state) {
    var catalog = new SnapshotCatalog(state.properties());
    if (!catalog.isSnapshotted()) {
      return Long.MAX_VALUE;
    }
    return catalog.listUnnamedRows().stream()
        .filter(row -> row.info().confirmed())
        .mapToLong(row -> row.info().entryNumber() + 1)
        .max()
        .orElse(0);
  }
}

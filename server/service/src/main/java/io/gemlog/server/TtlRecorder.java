package io.gemlog.server;

import static io.gemlog.protocol.LifecycleProperties.TTL_SECONDS;
import static io.gemlog.protocol.LifecycleProperties.getNumber;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.replication.Primary;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.TtlTimeline;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates what the next primary needs to continue the TTLs: samples of the {@link TtlClock}, and
 * an upper bound of each log's last access.
 *
 * <p>A change of a log <em>covers</em> the accesses within a margin after it. An access that is not
 * covered appends an empty change, which must commit before the access is answered. Owned by the
 * loop. See journal/replicated-ttl.md.
 */
final class TtlRecorder implements LogExpiry.AccessTimes {
  private static final Logger LOGGER = LoggerFactory.getLogger(TtlRecorder.class);

  /** The margin is this part of the TTL. */
  private static final int MARGIN_DIVISOR = 25;

  /**
   * The clock stops before a commit takes this long, so a change covers the reads that await it.
   */
  private static final long MIN_MARGIN_MILLIS = 500;

  /** The interval of samples is this part of the shortest TTL. A new primary loses one interval. */
  private static final int INTERVAL_DIVISOR = 400;

  /**
   * A young primary samples more often, so that frequent changes lose at most this part of the
   * time, down to a tenth of that interval each.
   */
  private static final int TENURE_DIVISOR = 50;

  private static final int MAX_INTERVAL_REDUCTION = 10;

  private static final long MIN_INTERVAL_MILLIS = 50;
  private static final long MAX_INTERVAL_MILLIS = 10_000;

  /** A longer stall is an outage. */
  private static final long MAX_SHORT_STALL_NANOS = SECONDS.toNanos(2);

  private final EventLoop loop;
  private final EntryClock entryClock;
  private final Primary primary;
  private final ShardStorage storage;
  private final PendingLogs pendingLogs;
  private final TtlClock clock;

  /** Stops only for outages. No sample has its time, since slow commits would cover no read. */
  private final TtlClock outageClock;

  private final long takeoverMillis;
  private long lastAvailableNanos;
  private long lastSampleMillis;

  /** The storage must have no uncommitted sample. */
  TtlRecorder(EventLoop loop, Primary primary, PendingLogs pendingLogs, EntryClock entryClock) {
    this.loop = loop;
    this.entryClock = entryClock;
    this.primary = primary;
    this.storage = primary.getStorage();
    this.pendingLogs = pendingLogs;
    this.lastSampleMillis = storage.getSessions().getTtlTimeline().getLastMillis();
    this.takeoverMillis = lastSampleMillis;
    this.clock = new TtlClock(loop, MILLISECONDS.toNanos(lastSampleMillis));
    this.outageClock = new TtlClock(loop, MILLISECONDS.toNanos(lastSampleMillis));
    this.lastAvailableNanos = loop.getNanoTime();
  }

  @Override
  public long getNanos() {
    return clock.getNanos();
  }

  @Override
  public long getSkippedNanos() {
    return outageClock.getNanos() - clock.getNanos();
  }

  void resumeClock() {
    clock.resume();
    outageClock.resume();
  }

  void onTick() {
    boolean stalled = primary.isStalled();
    lastAvailableNanos = stalled ? lastAvailableNanos : loop.getNanoTime();
    clock.onTick(stalled);
    outageClock.onTick(loop.getNanoTime() - lastAvailableNanos > MAX_SHORT_STALL_NANOS);
    appendSampleIfDue(storage.getMinTtlSeconds());
  }

  /** Must precede the record of a change that leaves its log in {@code state}. */
  void prepareChange(LogState state) {
    appendSampleIfDue(getNumber(state, TTL_SECONDS));
  }

  @Override
  public long getMaxAccessNanos(LogName name, LogState state) {
    TtlTimeline timeline = storage.getSessions().getTtlTimeline();
    long sequence = storage.getLogSequence(name);
    return pendingLogs.findState(name) != null || !timeline.hasSampleAfter(sequence)
        ? getNanos()
        : MILLISECONDS.toNanos(timeline.getMillisAfter(sequence) + getMarginMillis(state));
  }

  /**
   * Returns whether a committed change covers a read of a log in the pending {@code state}. It
   * appends the next change before the margin ends, so frequent reads never wait.
   */
  boolean recordRead(LogName name, LogState state) {
    long remainingMillis = getRemainingMillis(storage, name, state, getMillis());
    if (remainingMillis < getMarginMillis(state) / 4
        && pendingLogs.findState(name) == null
        && primary.findAppendDelay() == null) {
      appendEmptyChange(name, state);
    }
    return remainingMillis >= 0;
  }

  /** Must precede the record of a successful write that leaves its log unchanged. */
  void recordWriteWithoutChange(LogName name, LogState state) {
    if (getRemainingMillis(storage, name, state, getMillis()) < 0) {
      appendEmptyChange(name, state);
    }
  }

  /** Returns whether a read is covered at a primary that cannot write, whose clock is stopped. */
  static boolean coversRead(ShardStorage storage, LogName name, LogState state) {
    // Uncommitted samples may advance the time.
    long nowMillis =
        storage.getSessions().getTtlTimeline().getLastMillis() + getMarginMillis(state) / 2;
    return getRemainingMillis(storage, name, state, nowMillis) >= 0;
  }

  /** Returns for how long the last committed change of a log still covers its accesses. */
  private static long getRemainingMillis(
      ShardStorage storage, LogName name, LogState state, long nowMillis) {
    return getNumber(state, TTL_SECONDS) < 0
        ? Long.MAX_VALUE
        : storage.getSessions().getTtlTimeline().getMillisAfter(storage.getLogSequence(name))
            + getMarginMillis(state)
            - nowMillis;
  }

  private static long getMarginMillis(LogState state) {
    long ttlMillis = SECONDS.toMillis(getNumber(state, TTL_SECONDS));
    return Math.max(MIN_MARGIN_MILLIS, ttlMillis / MARGIN_DIVISOR);
  }

  private void appendEmptyChange(LogName name, LogState state) {
    LOGGER.debug("Recording an access to log={}", name);
    prepareChange(state);
    entryClock.readClock();
    var change =
        new LogChange.Append(
            name,
            state.lastEntryNumber() + 1,
            entryClock.getTimestampMillis(name, state),
            EntryBatch.EMPTY,
            LogProperties.EMPTY);
    pendingLogs.putState(name, primary.appendRecord(null, change).sequence(), state);
  }

  /** Does nothing for a negative {@code ttlSeconds}. */
  private void appendSampleIfDue(long ttlSeconds) {
    if (ttlSeconds < 0) {
      return;
    }
    long nowMillis = getMillis();
    long regularMillis = SECONDS.toMillis(ttlSeconds) / INTERVAL_DIVISOR;
    long tenureMillis = nowMillis - takeoverMillis;
    long intervalMillis =
        Math.clamp(
            Math.clamp(
                tenureMillis / TENURE_DIVISOR,
                regularMillis / MAX_INTERVAL_REDUCTION,
                regularMillis),
            MIN_INTERVAL_MILLIS,
            MAX_INTERVAL_MILLIS);
    if (nowMillis - lastSampleMillis >= intervalMillis && primary.findAppendDelay() == null) {
      lastSampleMillis = nowMillis;
      primary.appendRecord(null, new Change.TtlTime(nowMillis));
    }
  }

  private long getMillis() {
    return NANOSECONDS.toMillis(clock.getNanos());
  }
}

package io.gemlog.replication.control;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's Unix time: the median of the wall clocks of this server, its peers and the
 * controllers. One wrong clock among three or more has no effect. Where the time is in doubt, each
 * use takes its safe bound: deletions {@link #getDeletionMillis}, and timestamps and tokens {@link
 * #getLatestMillis}. Owned by the loop. See journal/cluster-clock.md and journal/time-bounds.md.
 */
public final class ClusterClock {
  public static final long READING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterClock.class);
  private static final long MAX_READING_AGE_MILLIS = 5_000;

  /** Within this distance of the median, the local clock is preferred: it has no network delay. */
  private static final long TOLERANCE_MILLIS = 1_000;

  private static final long WARNING_SKEW_MILLIS = 10_000;

  /** Another node's wall clock, as its offset from the local monotonic clock. */
  private record Reading(long offsetMillis, long receivedMillis) {}

  private final EventLoop loop;
  private final Map<Address, Reading> readings = new HashMap<>();
  private Reading median;
  private Set<Address> expectedSources = Set.of();

  /** The median of the last readings of the {@link #expectedSources}, however old. */
  private long lastKnownOffsetMillis = Long.MAX_VALUE;

  /** The latest offset that most expected clocks have reached, or else all that were ever read. */
  private long majorityOffsetMillis = Long.MAX_VALUE;

  private TimeLimit limit = new TimeLimit();
  private TimeFloor floor = new TimeFloor();
  private long storedMillis;

  /** The offset of {@link #getLatestMillis} from the monotonic clock. */
  private volatile long latestOffsetMillis;

  /** By how much the {@link #floor} exceeds the wall clocks. */
  private long floorLeadMillis;

  private boolean skewed;

  public ClusterClock(EventLoop loop) {
    this.loop = loop;
    long nowMillis = getMonotonicMillis();
    this.median = new Reading(loop.getClockMillis() - nowMillis, nowMillis);
    this.latestOffsetMillis = median.offsetMillis();
  }

  /**
   * Records the wall clock that the node at {@code source} has just reported. Siblings share one.
   */
  public void addReading(Address source, long clockMillis) {
    long nowMillis = getMonotonicMillis();
    long localOffsetMillis = loop.getClockMillis() - nowMillis;
    readings.put(source.withPartition(0), new Reading(clockMillis - nowMillis, nowMillis));
    readings
        .entrySet()
        .removeIf(
            entry ->
                isStale(entry.getValue(), nowMillis) && !expectedSources.contains(entry.getKey()));
    long[] offsets =
        sortOffsets(readings.values().stream().filter(reading -> !isStale(reading, nowMillis)));
    median = new Reading(offsets[(offsets.length - 1) / 2], nowMillis);
    warnOfSkew(localOffsetMillis - median.offsetMillis(), offsets.length);
    updateUpperBounds();
    updateLatestTime();
  }

  /** Sets the nodes that still count while they are silent, so that no minority advances time. */
  public void setExpectedSources(Set<Address> sources) {
    if (!sources.equals(expectedSources)) {
      expectedSources = sources;
      updateUpperBounds();
    }
  }

  private void updateUpperBounds() {
    if (!expectedSources.isEmpty()) {
      long[] offsets =
          sortOffsets(expectedSources.stream().map(readings::get).filter(Objects::nonNull));
      int majorityCount = (expectedSources.size() + 1) / 2 + 1;
      lastKnownOffsetMillis = offsets[(offsets.length - 1) / 2];
      majorityOffsetMillis = offsets[Math.max(0, offsets.length - majorityCount)];
    }
  }

  /**
   * Silent nodes count with their last readings, so an isolated server does not fall back on its
   * own clock. Call it at least once per {@link #READING_INTERVAL_NANOS}.
   */
  void updateLatestTime() {
    long nowMillis = getMonotonicMillis();
    floor.raiseFloor(getDeletionMillis(), nowMillis);
    long[] offsets = sortOffsets(readings.values().stream());
    long earlierMillis = offsets[(offsets.length - 1) / 2];
    long laterMillis = offsets[offsets.length / 2];
    // Of two middle values the later counts, unless the floor corroborates only the earlier.
    long plausibleMillis = floor.getOffsetMillis() + TimeLimit.MAX_STEP_MILLIS;
    long wallOffsetMillis =
        earlierMillis <= plausibleMillis && laterMillis > plausibleMillis
            ? earlierMillis
            : laterMillis;
    floor.slewToward(wallOffsetMillis, nowMillis);
    latestOffsetMillis = Math.max(wallOffsetMillis, floor.getOffsetMillis());
    floorLeadMillis = latestOffsetMillis - wallOffsetMillis;
  }

  /** Returns the offsets of {@code others} and of the local clock, in ascending order. */
  private long[] sortOffsets(Stream<Reading> others) {
    return LongStream.concat(
            LongStream.of(loop.getClockMillis() - getMonotonicMillis()),
            others.mapToLong(Reading::offsetMillis))
        .sorted()
        .toArray();
  }

  /**
   * Returns the time for timestamps and for the expiry of tokens, which does not follow wall clocks
   * that fall behind. Any thread may call this.
   */
  public long getLatestMillis() {
    long localMillis = loop.getClockMillis();
    long latestMillis = getMonotonicMillis() + latestOffsetMillis;
    return Math.abs(localMillis - latestMillis) <= TOLERANCE_MILLIS ? localMillis : latestMillis;
  }

  /** Returns whether {@link #getLatestMillis} is far ahead of most wall clocks. */
  public boolean hasSteppedBack() {
    return floorLeadMillis > TimeLimit.MAX_STEP_MILLIS;
  }

  /** Returns the time that dates client sessions. It may jump, and is the earlier in doubt. */
  public long getMillis() {
    return getBoundedMillis(lastKnownOffsetMillis);
  }

  /** Returns the time by which logs expire. It lags after a jump, and is 0 until a view has one. */
  public long getDeletionMillis() {
    return limit.limitTime(getMajorityMillis(), getMonotonicMillis());
  }

  /** Returns the size of a step of the wall clocks, either way, that an operator must confirm. */
  public long getUnconfirmedStepMillis() {
    if (hasSteppedBack()) {
      return floorLeadMillis;
    }
    long wallMillis = getMajorityMillis();
    long deletionMillis = limit.limitTime(wallMillis, getMonotonicMillis());
    return deletionMillis == 0 ? 0 : wallMillis - deletionMillis;
  }

  /** Notes the time that the controllers have stored, or 0. Only an operator lowers it. */
  void setReachedTime(long timeMillis) {
    if (timeMillis == storedMillis) {
      return;
    }
    if (timeMillis < storedMillis) {
      limit = new TimeLimit();
      floor = new TimeFloor();
    }
    storedMillis = timeMillis;
    limit.raiseLimit(timeMillis, getMonotonicMillis());
    floor.raiseFloor(timeMillis, getMonotonicMillis());
    updateLatestTime();
  }

  /** Like {@link #getMillis}, but a clock that was never read counts as the earliest. */
  long getMajorityMillis() {
    return getBoundedMillis(majorityOffsetMillis);
  }

  /** Returns whether the clocks that were never read could not show the time to be far ahead. */
  public boolean isConfirmed() {
    return !expectedSources.isEmpty() && getMillis() - getMajorityMillis() <= WARNING_SKEW_MILLIS;
  }

  private long getBoundedMillis(long maxOffsetMillis) {
    long nowMillis = getMonotonicMillis();
    long localMillis = loop.getClockMillis();
    long medianMillis = nowMillis + Math.min(median.offsetMillis(), maxOffsetMillis);
    if (Math.abs(localMillis - medianMillis) <= TOLERANCE_MILLIS) {
      return localMillis;
    }
    return isStale(median, nowMillis) ? Math.min(localMillis, medianMillis) : medianMillis;
  }

  private void warnOfSkew(long skewMillis, int clockCount) {
    boolean wasSkewed = skewed;
    skewed = Math.abs(skewMillis) > WARNING_SKEW_MILLIS;
    if (skewed && !wasSkewed) {
      LOGGER.warn(
          "This server's clock differs by skewMillis={} from the median of {} clocks",
          skewMillis,
          clockCount);
    }
  }

  private static boolean isStale(Reading reading, long nowMillis) {
    return nowMillis - reading.receivedMillis() > MAX_READING_AGE_MILLIS;
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime());
  }
}

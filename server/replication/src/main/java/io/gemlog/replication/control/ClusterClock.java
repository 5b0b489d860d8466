package io.gemlog.replication.control;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Unix time by which logs and sessions expire: the median of the wall clocks of this server,
 * its peers and the controllers. One wrong clock among three or more has no effect. Of two middle
 * values the earlier counts, so one wrong clock among two can only delay an expiry. Owned by the
 * loop. See journal/cluster-clock.md.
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
  private boolean skewed;

  public ClusterClock(EventLoop loop) {
    this.loop = loop;
    long nowMillis = getMonotonicMillis();
    this.median = new Reading(loop.getClockMillis() - nowMillis, nowMillis);
  }

  /** Asks a node for its clock. One of protocol version 1 reports it only in its Hello. */
  public static void requestReading(Connection connection) {
    if (connection.getVersion() >= 2) {
      connection.send(new Ping());
    }
  }

  /** Records the wall clock that the node at {@code source} has just reported. */
  public void addReading(Address source, long clockMillis) {
    long nowMillis = getMonotonicMillis();
    long localOffsetMillis = loop.getClockMillis() - nowMillis;
    readings.values().removeIf(reading -> isStale(reading, nowMillis));
    readings.put(source, new Reading(clockMillis - nowMillis, nowMillis));
    long[] offsets =
        LongStream.concat(
                LongStream.of(localOffsetMillis),
                readings.values().stream().mapToLong(Reading::offsetMillis))
            .sorted()
            .toArray();
    median = new Reading(offsets[(offsets.length - 1) / 2], nowMillis);
    warnOfSkew(localOffsetMillis - median.offsetMillis());
  }

  /** Returns the time in Unix milliseconds, which may jump. */
  public long getMillis() {
    long nowMillis = getMonotonicMillis();
    long localMillis = loop.getClockMillis();
    long medianMillis = nowMillis + median.offsetMillis();
    if (Math.abs(localMillis - medianMillis) <= TOLERANCE_MILLIS) {
      return localMillis;
    }
    return isStale(median, nowMillis) ? Math.min(localMillis, medianMillis) : medianMillis;
  }

  private void warnOfSkew(long skewMillis) {
    boolean wasSkewed = skewed;
    skewed = Math.abs(skewMillis) > WARNING_SKEW_MILLIS;
    if (skewed && !wasSkewed) {
      LOGGER.warn(
          "This server's clock differs by skewMillis={} from the median of {} clocks",
          skewMillis,
          readings.size() + 1);
    }
  }

  private static boolean isStale(Reading reading, long nowMillis) {
    return nowMillis - reading.receivedMillis() > MAX_READING_AGE_MILLIS;
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime());
  }
}

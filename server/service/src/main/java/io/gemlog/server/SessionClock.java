package io.gemlog.server;

import io.gemlog.replication.control.ClusterClock;
import java.util.concurrent.TimeUnit;

/**
 * The time against which a primary compares the dates of writes. It is the cluster's time, unless
 * wrong clocks have moved the shard's horizon beyond that. The horizon must never fall, so the time
 * then continues from the horizon, and sessions still expire. Owned by the loop.
 */
final class SessionClock {
  private final ClusterClock clusterClock;
  private long sessionMillis;
  private long updatedMillis;

  SessionClock(ClusterClock clusterClock, long nowNanos, long horizonMillis) {
    this.clusterClock = clusterClock;
    this.updatedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    advanceTime(nowNanos, horizonMillis);
  }

  /** Returns the time at the last {@link #advanceTime}, which was not before the horizon. */
  long getMillis() {
    return sessionMillis;
  }

  void advanceTime(long nowNanos, long horizonMillis) {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    long clusterMillis = clusterClock.getMillis();
    sessionMillis =
        clusterMillis >= horizonMillis
            ? clusterMillis
            : Math.max(horizonMillis, sessionMillis + nowMillis - updatedMillis);
    updatedMillis = nowMillis;
  }
}

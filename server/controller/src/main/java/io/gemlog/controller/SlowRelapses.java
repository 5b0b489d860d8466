package io.gemlog.controller;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The servers that became slow again soon after their readmission, as one does that keeps up only
 * as a backup. Such a server is restricted to backups for a time that grows with each relapse, or
 * until it restarts. Owned by the loop.
 */
final class SlowRelapses {
  /** A shorter gap in the reports of slowness is no readmission. */
  private static final long MIN_GAP_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Slowness is a relapse within this time after the last slowness or restriction. */
  private static final long MAX_GAP_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final long FIRST_RESTRICTION_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long MAX_RESTRICTION_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final int RESTRICTION_FACTOR = 4;

  /** If more than one in this many servers relapse, the rest could not bear their primaries. */
  private static final int SERVERS_PER_RESTRICTION = 3;

  private record History(
      Member server, long slowNanos, long restrictionNanos, long restrictionEndNanos) {}

  private final Map<Integer, History> historiesByServerId = new HashMap<>();

  /** Records that the peers of {@code server} find it slow now. */
  void recordSlowness(Member server, long nowNanos) {
    History last = historiesByServerId.get(server.serverId());
    History next;
    if (last == null
        || !last.server().equals(server)
        || nowNanos - Math.max(last.slowNanos(), last.restrictionEndNanos()) > MAX_GAP_NANOS) {
      next = new History(server, nowNanos, 0, nowNanos);
    } else if (nowNanos - last.slowNanos() < MIN_GAP_NANOS
        || nowNanos < last.restrictionEndNanos()) {
      next = new History(server, nowNanos, last.restrictionNanos(), last.restrictionEndNanos());
    } else {
      long nanos =
          Math.clamp(
              RESTRICTION_FACTOR * last.restrictionNanos(),
              FIRST_RESTRICTION_NANOS,
              MAX_RESTRICTION_NANOS);
      next = new History(server, nowNanos, nanos, nowNanos + nanos);
    }
    historiesByServerId.put(server.serverId(), next);
  }

  /** Returns whether {@code server}, one of {@code serverCount}, should have no primaries. */
  boolean isRestricted(Member server, int serverCount, long nowNanos) {
    History history = historiesByServerId.get(server.serverId());
    return history != null
        && history.server().equals(server)
        && nowNanos < history.restrictionEndNanos()
        && SERVERS_PER_RESTRICTION * countRestrictions(nowNanos) <= serverCount;
  }

  private long countRestrictions(long nowNanos) {
    return historiesByServerId.values().stream()
        .filter(history -> nowNanos < history.restrictionEndNanos())
        .map(history -> Partitions.getServerId(history.server().serverId()))
        .distinct()
        .count();
  }
}

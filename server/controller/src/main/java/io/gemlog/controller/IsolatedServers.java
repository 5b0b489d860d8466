package io.gemlog.controller;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The servers that report that they reach no peer. Once most servers have failed, the connected
 * ones report nobody, so only these reports show which are at fault. Owned by the loop.
 */
final class IsolatedServers {
  /** Servers notice the start or the end of an outage of all links within this time. */
  private static final long CONFIRMATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * A server's latest report.
   *
   * @param startNanos since when two other servers have been running and not isolated
   */
  private record Isolation(long startNanos, long reportNanos) {}

  private final Map<Integer, Isolation> isolationsByServerId = new HashMap<>();

  void addReport(int serverId, Stream<Integer> runningServerIds, long nowNanos) {
    boolean hasConnectedPair =
        runningServerIds
            .filter(otherId -> otherId != serverId && findIsolation(otherId, nowNanos) == null)
            .skip(1)
            .findAny()
            .isPresent();
    Isolation last = findIsolation(serverId, nowNanos);
    long startNanos = last != null && hasConnectedPair ? last.startNanos() : nowNanos;
    isolationsByServerId.put(serverId, new Isolation(startNanos, nowNanos));
  }

  /** Returns whether {@code serverId} stays isolated while other servers reach each other. */
  boolean isAtFault(int serverId, long nowNanos) {
    Isolation isolation = findIsolation(serverId, nowNanos);
    return isolation != null
        && isolation.reportNanos() - isolation.startNanos() >= CONFIRMATION_NANOS;
  }

  private @Nullable Isolation findIsolation(int serverId, long nowNanos) {
    Isolation isolation = isolationsByServerId.get(serverId);
    return isolation != null
            && nowNanos - isolation.reportNanos() < SlowServers.REPORT_LIFETIME_NANOS
        ? isolation
        : null;
  }
}

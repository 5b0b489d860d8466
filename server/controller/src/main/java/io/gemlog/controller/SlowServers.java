package io.gemlog.controller;

import io.gemlog.protocol.cluster.SlowServer;
import io.gemlog.protocol.cluster.SlowServer.Cause;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The servers that their peers report as slow. Owned by the loop. */
final class SlowServers {
  /** Servers repeat a report every second. */
  static final long REPORT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** One reporter may itself be at fault. */
  private static final int MIN_REPORTER_COUNT = 2;

  private record Observation(Cause cause, long receivedNanos) {}

  /** By the id of the slow server, and then by that of the reporter. */
  private final Map<Integer, Map<Integer, Observation>> observations = new HashMap<>();

  void addReport(int reporterId, SlowServer server, long nowNanos) {
    observations
        .computeIfAbsent(server.serverId(), _ -> new TreeMap<>())
        .put(reporterId, new Observation(server.cause(), nowNanos));
  }

  /** Returns the cause that most reporters give, or null if too few report {@code serverId}. */
  @Nullable Cause findCause(int serverId, long nowNanos) {
    List<Cause> causes =
        observations.getOrDefault(serverId, Map.of()).values().stream()
            .filter(observation -> nowNanos - observation.receivedNanos() < REPORT_LIFETIME_NANOS)
            .map(Observation::cause)
            .toList();
    return causes.size() < MIN_REPORTER_COUNT
        ? null
        : Collections.max(
            causes, Comparator.comparingInt(cause -> Collections.frequency(causes, cause)));
  }
}

package io.gemlog.cli.admin;

import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cli.console.Table;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.ClusterReport;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ServerInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/** Waits for a state of the cluster, and prints the progress on standard error. */
public record StatusPoller(AdminClient admin, StandardStreams streams, Duration limit) {
  public static final int DEFAULT_LIMIT_SECONDS = 3600;

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** The controllers learn of a failure or plan a move a moment after it begins. */
  private static final int REQUIRED_POLL_COUNT = 3;

  /** The limit has passed. The cluster continues to work towards the state. */
  public static final class LimitException extends IOException {
    private static final long serialVersionUID = 1;

    LimitException(String message) {
      super(message);
    }
  }

  /** Returns the status once {@code condition} has held for several polls. */
  ClusterStatus waitUntil(
      Predicate<ClusterStatus> condition, Function<ClusterStatus, String> describer)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    for (int satisfiedCount = 0; ; Thread.sleep(POLL_INTERVAL)) {
      ClusterStatus status = admin.getStatus().join();
      satisfiedCount = condition.test(status) ? satisfiedCount + 1 : 0;
      if (satisfiedCount == REQUIRED_POLL_COUNT) {
        return status;
      }
      if (satisfiedCount == 0) {
        String progress =
            describer.apply(status) + describeRemainingTime() + describeUnavailableServers(status);
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new LimitException("limit=" + limit.toSeconds() + " s has passed: " + progress);
        }
        streams.printDiagnostic(progress);
      }
    }
  }

  /** Names the servers that should hold replicas, but cannot. */
  private static String describeUnavailableServers(ClusterStatus status) {
    List<String> servers =
        status.servers().stream()
            .filter(server -> !server.live() || server.quarantined())
            .filter(server -> server.memberCount() + server.learnerCount() > 0)
            .map(
                server ->
                    ServerInfo.formatId(server.info().id())
                        + (server.live() ? " is quarantined" : " is down"))
            .toList();
    return servers.isEmpty() ? "" : "; " + Table.abbreviateList(servers);
  }

  private String describeRemainingTime() {
    long seconds =
        admin.getReport().join().servers().stream()
            .map(ClusterReport.ServerRow::load)
            .filter(Objects::nonNull)
            .mapToLong(ClusterReport.Load::catchUpSeconds)
            .max()
            .orElse(0);
    return seconds == 0 ? "" : ", about " + seconds + " s left";
  }
}

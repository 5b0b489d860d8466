package io.gemlog.cli;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.ClusterReport;
import io.gemlog.cluster.ClientOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "wait",
    description = "Wait until every shard is at full strength and none is moving.")
final class AdminWaitCommand extends Subcommand {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** The controllers learn of a failure or plan a move a moment after it begins. */
  private static final int REQUIRED_SETTLED_POLLS = 3;

  @Option(
      names = "--limit",
      paramLabel = "SECONDS",
      description = "Fail after this long. Default: 3600.")
  private int limitSeconds = 3600;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Override
  void run(StandardStreams streams) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(limitSeconds);
    try (AdminClient admin = clientOptions.connectAdmin()) {
      for (int settledCount = 0; ; Thread.sleep(POLL_INTERVAL)) {
        ClusterReport report = admin.getReport().join();
        settledCount = isSettled(report) ? settledCount + 1 : 0;
        if (settledCount == REQUIRED_SETTLED_POLLS) {
          streams.printLine("all " + report.shardCount() + " shards are at full strength");
          return;
        }
        if (!report.blockedShards().isEmpty()) {
          throw new IOException(
              report.blockedShards().size() + " shards are blocked: see gemlog admin status");
        }
        if (settledCount == 0) {
          if (System.nanoTime() - deadlineNanos > 0) {
            throw new IOException(
                "limit=" + limitSeconds + " s has passed: " + describeProgress(report));
          }
          streams.printDiagnostic(describeProgress(report));
        }
      }
    }
  }

  private static boolean isSettled(ClusterReport report) {
    return report.shardCount() > 0
        && report.servingShardCount() == report.shardCount()
        && report.degradedShards().isEmpty()
        && report.movingShardCount() == 0;
  }

  private static String describeProgress(ClusterReport report) {
    long seconds =
        report.servers().stream()
            .map(ClusterReport.ServerRow::load)
            .filter(Objects::nonNull)
            .mapToLong(ClusterReport.Load::catchUpSeconds)
            .max()
            .orElse(0);
    return "%d of %d shards degraded, %d moving%s"
        .formatted(
            report.degradedShards().size(),
            report.shardCount(),
            report.movingShardCount(),
            seconds == 0 ? "" : ", about " + seconds + " s left");
  }
}

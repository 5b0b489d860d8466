package io.gemlog.cli;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClientOptions;
import io.gemlog.protocol.cluster.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "wait",
    description = "Wait until every shard is at full strength and none is moving.")
final class AdminWaitCommand extends Subcommand {
  @Option(
      names = "--limit",
      paramLabel = "SECONDS",
      description = "Fail after this long. Default: " + StatusPoller.DEFAULT_LIMIT_SECONDS + ".")
  private int limitSeconds = StatusPoller.DEFAULT_LIMIT_SECONDS;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Override
  void run(StandardStreams streams) throws IOException, InterruptedException {
    checkMinimum("--limit", limitSeconds, 0);
    try (AdminClient admin = clientOptions.connectAdmin()) {
      ClusterStatus status =
          new StatusPoller(admin, streams, Duration.ofSeconds(limitSeconds))
              .waitUntil(
                  polled -> polled.isSettled() || !polled.blockedShards().isEmpty(),
                  AdminWaitCommand::describeProgress);
      if (!status.blockedShards().isEmpty()) {
        throw new IOException(
            status.blockedShards().size() + " shards are blocked: see gemlog admin status");
      }
      streams.printLine("all " + status.shardCount() + " shards are at full strength");
    }
  }

  private static String describeProgress(ClusterStatus status) {
    return status.shardCount() == 0
        ? "the shards are placed once %d servers are ready".formatted(status.expectedServerCount())
        : "%d of %d shards degraded, %d moving"
            .formatted(
                status.degradedShards().size(), status.shardCount(), status.movingShardCount());
  }
}

package io.gemlog.cli.admin;

import io.gemlog.cli.Subcommand;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cli.console.Table;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClientOptions;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ServerInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "wait",
    description = "Wait until every shard is at full strength and none is being moved or split.")
final class AdminWaitCommand extends Subcommand {
  private static final int COPY_COUNT = 3;

  @Option(
      names = "--limit",
      paramLabel = "SECONDS",
      description = "Fail after this long. Default: " + StatusPoller.DEFAULT_LIMIT_SECONDS + ".")
  private int limitSeconds = StatusPoller.DEFAULT_LIMIT_SECONDS;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Override
  protected void run(StandardStreams streams) throws IOException, InterruptedException {
    checkMinimum("--limit", limitSeconds, 0);
    try (AdminClient admin = clientOptions.connectAdmin()) {
      ClusterStatus status =
          new StatusPoller(admin, streams, Duration.ofSeconds(limitSeconds))
              .waitUntil(
                  polled -> isComplete(polled) || needsOperator(polled),
                  AdminWaitCommand::describeProgress);
      if (!status.blockedShards().isEmpty()) {
        throw new IOException(
            status.blockedShards().size() + " shards are blocked: see gemlog admin status");
      }
      if (!listUndrainedServers(status).isEmpty()) {
        throw new IOException(
            "the replicas on %s have no other server to move to: add a server, or undrain"
                .formatted(Table.abbreviateList(listUndrainedServers(status))));
      }
      streams.printLine("all " + status.shardCount() + " shards are at full strength");
    }
  }

  private static boolean needsOperator(ClusterStatus status) {
    return status.blockedShards().stream()
        .anyMatch(blocked -> !blocked.command().equals(BlockedShard.WAIT_COMMAND));
  }

  /** A drain waits for a spare server that is down, but cannot end without one. */
  private static boolean isComplete(ClusterStatus status) {
    long activeCount =
        status.servers().stream()
            .filter(server -> server.drainState() == DrainState.ACTIVE)
            .count();
    return status.isSettled()
        && (listUndrainedServers(status).isEmpty() || activeCount < COPY_COUNT);
  }

  private static List<String> listUndrainedServers(ClusterStatus status) {
    return status.servers().stream()
        .filter(server -> server.drainState() != DrainState.ACTIVE && server.memberCount() > 0)
        .map(server -> ServerInfo.formatId(server.info().id()))
        .toList();
  }

  private static String describeProgress(ClusterStatus status) {
    List<String> undrained = listUndrainedServers(status);
    return status.shardCount() == 0
        ? "the shards are placed once %d servers are ready".formatted(status.expectedServerCount())
        : "%d of %d shards degraded, %d moving%s%s"
            .formatted(
                status.degradedShards().size(),
                status.shardCount(),
                status.movingShardCount(),
                status.splits().isInProgress()
                    ? ", " + status.splits().pendingCount() + " to split"
                    : "",
                undrained.isEmpty() ? "" : "; still draining " + Table.abbreviateList(undrained));
  }
}

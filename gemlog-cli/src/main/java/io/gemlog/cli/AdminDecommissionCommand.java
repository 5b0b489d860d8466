package io.gemlog.cli;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ServerInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "decommission",
    description =
        "Drain a server and wait until no shard needs it: for an hour, or for a given --timeout.")
final class AdminDecommissionCommand extends AdminCommand.ServerCommand {
  @Mixin private final ConfirmationOption confirmation = new ConfirmationOption();

  @Override
  void prepareChange(StandardStreams streams) throws IOException {
    confirmation.confirmConsequence(
        streams,
        "Every replica on %s moves to another server, and its local copy is then deleted."
            .formatted(ServerInfo.formatId(serverId)));
  }

  @Override
  CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams)
      throws IOException, InterruptedException {
    admin.drain(serverId).join();
    Duration limit =
        getSpec().commandLine().getParseResult().hasMatchedOption("--timeout")
            ? clientOptions.getTimeout()
            : Duration.ofSeconds(StatusPoller.DEFAULT_LIMIT_SECONDS);
    new StatusPoller(admin, streams, limit)
        .waitUntil(status -> countReplicas(status) == 0, this::describeProgress);
    return admin.decommission(serverId);
  }

  private int countReplicas(ClusterStatus status) {
    return status.servers().stream()
        .filter(server -> server.info().id() == serverId)
        .mapToInt(server -> server.memberCount() + server.learnerCount())
        .sum();
  }

  private String describeProgress(ClusterStatus status) {
    return "%s still holds %d replicas%s"
        .formatted(
            ServerInfo.formatId(serverId),
            countReplicas(status),
            status.movingShardCount() > 0
                ? ""
                : ", and none is moving yet (each needs another running server)");
  }
}

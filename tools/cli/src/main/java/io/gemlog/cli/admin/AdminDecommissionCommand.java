package io.gemlog.cli.admin;

import io.gemlog.cli.console.ConfirmationOption;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.AdminException;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.ServerInfo;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "decommission",
    description =
        "Drain a server and wait until no shard needs it and its data is erased: for an hour, or for a given --timeout.")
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

    try {
      ClusterStatus drained =
          new StatusPoller(admin, streams, getWaitLimit(clientOptions))
              .waitUntil(
                  status -> countReplicas(admin, status) == 0,
                  status -> describeProgress(admin, status));
      String result = admin.decommission(serverId).join();
      if (isLive(drained)) {
        admin.eraseRemovedData(List.of(serverId), getWaitLimit(clientOptions)).join();
      } else {
        streams.printDiagnostic(
            ServerInfo.formatId(serverId)
                + " cannot confirm that its data is erased: delete its data directory");
      }
      return CompletableFuture.completedFuture(result);
    } catch (CompletionException e) {
      if (e.getCause() instanceof AdminException failure && failure.isTimeout()) {
        throw new StatusPoller.LimitException(
            "the server is draining, but " + failure.getMessage());
      }
      throw e;
    }
  }

  private boolean isLive(ClusterStatus status) {
    return status.servers().stream()
        .anyMatch(server -> server.info().id() == serverId && server.live());
  }

  /** Only the view, which is large, shows that a witness or a former member is still needed. */
  private long countReplicas(AdminClient admin, ClusterStatus status) {
    int count =
        status.servers().stream()
            .filter(server -> server.info().id() == serverId)
            .mapToInt(server -> server.memberCount() + server.learnerCount())
            .sum();
    if (count > 0) {
      return count;
    }
    ClusterView view = admin.getView().join();
    return IntStream.range(0, view.getShardCount())
        .filter(shard -> view.getShard(shard).involvesServer(serverId))
        .count();
  }

  private String describeProgress(AdminClient admin, ClusterStatus status) {
    return "%s still holds %d replicas%s"
        .formatted(
            ServerInfo.formatId(serverId),
            countReplicas(admin, status),
            status.movingShardCount() > 0
                ? ""
                : ", and none is moving yet (each needs another running server)");
  }
}

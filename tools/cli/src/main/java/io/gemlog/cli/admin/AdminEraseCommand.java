package io.gemlog.cli.admin;

import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ServerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;

@Command(
    name = "erase",
    description =
        "Remove trimmed and deleted entries from every server's files now, and wait for that: for an hour, or for a given --timeout.")
final class AdminEraseCommand extends AdminCommand.ChangeCommand {
  @Override
  CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
    List<Integer> serverIds = listServers(admin, streams);
    while (true) {
      String result = admin.eraseRemovedData(serverIds, getWaitLimit(clientOptions)).join();
      // A server that has joined meanwhile may have copied removed entries.
      List<Integer> erasedIds = serverIds;
      serverIds = listServers(admin, streams);
      if (erasedIds.containsAll(serverIds)) {
        return CompletableFuture.completedFuture(result);
      }
    }
  }

  private static List<Integer> listServers(AdminClient admin, StandardStreams streams) {
    List<Integer> serverIds = new ArrayList<>();
    for (ClusterStatus.ServerStatus server : admin.getStatus().join().servers()) {
      String name = ServerInfo.formatId(server.info().id());
      if (!server.live() && server.drainState() == DrainState.DECOMMISSIONED) {
        streams.printDiagnostic("skipping " + name + ", which is decommissioned and stopped");
        continue;
      }
      if (!server.live()) {
        streams.printDiagnostic(
            "waiting for " + name + ", which is down: start or decommission it");
      }
      serverIds.add(server.info().id());
    }
    return serverIds;
  }
}

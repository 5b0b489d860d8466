package io.gemlog.cli.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Partitions;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Real servers with two partitions behind each port, with TLS. */
@Timeout(300)
final class PartitionAcceptanceTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          3, 1, new LaunchOptions().enableSecurity().putSetting(Role.SERVER, "partitions", "2"));

  private static final List<String> LOGS =
      IntStream.range(0, 60).mapToObj(index -> "log/" + index).toList();

  @Test
  void serverSurvivesACrashAndARestartWithFewerCores() throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    LocalNode server = cluster.getServer(1);
    try (GemlogClient client =
            cluster.createClientBuilder().timeout(ClusterExtension.TIMEOUT).build();
        AdminClient admin = cluster.connectAdmin(ClusterExtension.TIMEOUT)) {
      appendToEachLog(client, "before");
      CLUSTER.waitUntilSettled();
      ClusterView view = admin.getView().join();
      String log =
          LOGS.stream()
              .filter(
                  name ->
                      view.getShard(LogName.of(name)).targets().contains(Partitions.getId(1, 1)))
              .findFirst()
              .orElseThrow();
      server.kill();
      appendToEachLog(client, "after");
      assertThat(dumpShard(server, view.getShard(LogName.of(log)).shard())).contains(log);

      cluster.getLaunchOptions().putSetting(Role.SERVER, "partitions", "1");
      cluster.startNode(server.getId());
      cluster.waitUntilSettled(LocalCluster.DEFAULT_HEALTH_TIMEOUT);

      assertThat(admin.getView().join().getPartitions(1))
          .hasSize(2)
          .allMatch(info -> info.incarnation() == 2 && info.trustedSinceIncarnation() == 1);
      assertThat(LOGS).allMatch(name -> client.getLastEntryNumber(name).join() == 2);
    }
  }

  @Test
  void statusAndMetricsShowOneServer() throws IOException {
    LocalCluster cluster = CLUSTER.getCluster();
    assertThat(CLUSTER.runCommand("admin", "status").assertSuccess().lines())
        .filteredOn(line -> line.matches("server-\\d+ +127.*"))
        .hasSize(3);

    try (GemlogClient client =
            cluster.createClientBuilder().timeout(ClusterExtension.TIMEOUT).build();
        AdminClient admin = cluster.connectAdmin(ClusterExtension.TIMEOUT)) {
      ClusterView view;
      long readCount;
      do { // A stall of a busy machine moves primaries.
        CLUSTER.waitUntilSettled();
        view = admin.getView().join();
        long initialCount = fetchReadCount(cluster);
        LOGS.forEach(log -> client.getLastEntryNumber(log).join());
        readCount = fetchReadCount(cluster) - initialCount;
      } while (admin.getView().join().getIndex() != view.getIndex());

      assertThat(readCount).isGreaterThanOrEqualTo(countLogsOfFirstServer(view));
    }
  }

  private static long countLogsOfFirstServer(ClusterView view) {
    return LOGS.stream()
        .map(log -> view.getShard(LogName.of(log)).getPrimary().serverId())
        .filter(id -> Partitions.getServerId(id) == 1)
        .count();
  }

  private static long fetchReadCount(LocalCluster cluster) throws IOException {
    HttpApi api = HttpApi.connectSecurely(cluster, HttpClient.Version.HTTP_1_1);
    String token = cluster.createOwnerCredentials().tokenSupplier().get();
    String metrics = api.send("GET", "/metrics", "", "Authorization", "Bearer " + token).body();
    api.client().shutdownNow();
    assertThat(metrics.lines()).contains("gemlog_ready 1.0");
    return Long.parseLong(metrics.replaceFirst("(?s).*\\ngemlog_reads_total (\\d+).*", "$1"));
  }

  private static void appendToEachLog(GemlogClient client, String text) {
    LOGS.stream()
        .map(log -> client.append(log, text.getBytes(UTF_8)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static String dumpShard(LocalNode server, int shard) {
    return CommandResult.runCommand(
            "dump",
            String.valueOf(shard),
            "--data-directory=" + server.getDataDirectory(),
            "--cluster-id=" + CLUSTER.getCluster().getClusterId(),
            "--id=" + server.getId().number(),
            "--address=" + server.getAddress(),
            "--controllers=" + server.getAddress())
        .assertSuccess();
  }
}

package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.Directories;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.cluster.TemporaryCluster;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A salvage has found entries 1 and 3 of a log, but not entry 2. */
@Timeout(180)
final class SalvagedGapAcceptanceTest {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static TemporaryCluster salvaged;
  private static LocalCluster source;

  @TempDir private Path directory;

  @BeforeAll
  @Timeout(180)
  static void loseSecondEntry() throws IOException, InterruptedException {
    LaunchOptions options =
        new LaunchOptions().putSetting(NodeId.Role.CONTROLLER, "repair-delay", "1h");
    salvaged =
        TemporaryCluster.start(
            Path.of(System.getProperty("java.io.tmpdir")),
            ClusterLayout.onFreePorts(5, 1).withShardCount(1),
            options);
    source = salvaged.getCluster();
    runCommand(source, "append", "doc", "first").assertSuccess();
    List<LocalNode> servers = source.getNodes(NodeId.Role.SERVER);
    ShardConfiguration initial = waitForConfiguration(shard -> shard.members().size() == 3);
    List<LocalNode> members =
        initial.members().stream().map(member -> source.getServer(member.serverId())).toList();
    List<LocalNode> spares =
        servers.stream()
            .filter(server -> initial.findMember(server.getId().number()) == null)
            .toList();
    // Otherwise a suspension could give the second entry to the other spare.
    LocalNode witness = spares.getFirst();
    spares.getLast().kill();
    waitForConfiguration(shard -> shard.members().size() == 3);
    replaceWithWitness(members.getLast(), witness);
    runCommand(source, "append", "doc", "lost").assertSuccess();
    source.startNodes(spares);
    replaceWithWitness(witness, spares.getLast());
    // Without a controller, these writes wait for the new witness even if it stalls.
    LocalNode controller = source.getNodes(NodeId.Role.CONTROLLER).getFirst();
    controller.pause();
    runCommand(source, "snapshot", "put", "doc", "--at=2").assertSuccess();
    runCommand(source, "append", "doc", "last").assertSuccess();

    LocalNode.killAll(servers);
    controller.resume();
    for (LocalNode server : List.of(members.get(0), members.get(1), witness)) {
      Directories.deleteTree(server.getDataDirectory());
    }
    source.startNodes(servers);
    while (!runCommand(source, "admin", "status").assertSuccess().contains("admin salvage 0")) {
      Thread.sleep(POLL_INTERVAL);
    }
    runCommand(source, "admin", "salvage", "0", "--yes").assertSuccess();
    runCommand(source, "admin", "wait").assertSuccess();
  }

  @AfterAll
  static void removeCluster() {
    if (salvaged != null) {
      salvaged.close();
    }
  }

  @Test
  void httpNamesTheOffsetAfterTheGap() throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpApi api = new HttpApi(client, source.getServer(1).getHttpUrl());
      HttpResponse<String> firstPage = api.send("GET", "/v1/stream/doc?paged=true", "");
      assertThat(firstPage.body()).isEqualTo("first");

      HttpResponse<String> gap = readNextPage(api, firstPage);
      HttpApi.assertError(gap, 423, "has lost entries 2 to 2");

      HttpResponse<String> lastPage = readNextPage(api, gap);
      assertThat(lastPage.body()).isEqualTo("last");
      HttpApi.assertError(readNextPage(api, lastPage), 423, "may have lost entries");
      HttpApi.assertError(api.send("GET", "/v1/snapshot/doc", ""), 423, "may have lost entries");
      assertThat(api.send("GET", "/v1/snapshot/doc?surviving=true", "").statusCode())
          .isEqualTo(200);
    }
  }

  @Test
  void backupKeepsTheEntriesOnBothSidesOfTheGap() throws IOException {
    assertThat(runBackup(source, "export").assertSuccess()).contains("entries=2 ");
    assertThat(runBackup(source, "export").assertSuccess()).contains("entries=0 ");
    assertThat(runBackup(source, "verify", "--compare").assertSuccess()).contains("entries=2 ");

    try (TemporaryCluster temporary = TemporaryCluster.start(1, 1)) {
      LocalCluster target = temporary.getCluster();
      String partName = "doc." + source.getClusterId() + ".from-3";
      CommandResult restore = runBackup(target, "restore");
      restore.assertSuccess();

      assertThat(restore.error()).contains(partName);
      assertThat(runCommand(target, "read", "doc").assertSuccess()).isEqualTo("first\n");
      assertThat(runCommand(target, "read", partName).assertSuccess()).isEqualTo("last\n");
      assertThat(runCommand(target, "snapshot", "get", partName).error())
          .isEqualTo("gemlog: entryNumber=2\n");
      runBackup(target, "verify", "--compare").assertSuccess();
    }
  }

  /** Kills a member or witness, and waits until {@code witness} has replaced it. */
  private static void replaceWithWitness(LocalNode server, LocalNode witness)
      throws IOException, InterruptedException {
    server.kill();
    waitForConfiguration(
        shard ->
            !shard.hasCopyOn(server.getId().number()) && shard.hasCopyOn(witness.getId().number()));
  }

  private static ShardConfiguration waitForConfiguration(Predicate<ShardConfiguration> condition)
      throws IOException, InterruptedException {
    try (AdminClient admin = source.connectAdmin(ClusterExtension.TIMEOUT)) {
      while (true) {
        ShardConfiguration configuration = admin.getView().join().getShard(0);
        if (condition.test(configuration)) {
          return configuration;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static HttpResponse<String> readNextPage(HttpApi api, HttpResponse<String> previous)
      throws IOException, InterruptedException {
    return api.send(
        "GET",
        "/v1/stream/doc?paged=true&offset=" + HttpApi.getHeader(previous, "Stream-Next-Offset"),
        "");
  }

  private CommandResult runBackup(LocalCluster cluster, String... arguments) {
    return runCommand(
        cluster,
        Stream.of(
                List.of("backup"),
                List.of(arguments),
                List.of(directory.toString(), "--timeout=60"))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  private static CommandResult runCommand(LocalCluster cluster, String... arguments) {
    return CommandResult.runCommand(
        new byte[0],
        Stream.concat(Stream.of(arguments), Stream.of("--directory=" + cluster.getDirectory()))
            .toArray(String[]::new));
  }
}

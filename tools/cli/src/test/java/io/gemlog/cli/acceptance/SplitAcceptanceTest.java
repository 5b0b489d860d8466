package io.gemlog.cli.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.Polling;
import io.gemlog.cluster.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Splits the shards of real processes, between two exports of one backup. */
final class SplitAcceptanceTest {
  private static final int LOG_COUNT = 200;

  @TempDir private Path directory;

  @Test
  void clientsAndBackupsContinueAcrossManualAndAutomaticSplits() throws IOException {
    String backup = directory.resolve("backup").toString();
    try (TemporaryCluster temporary = startCluster();
        GemlogClient client =
            temporary
                .getCluster()
                .createClientBuilder()
                .timeout(ClusterExtension.TIMEOUT)
                .build()) {
      LocalCluster source = temporary.getCluster();
      appendToEachLog(client, 1);
      runCommand(source, "backup", "export", backup).assertSuccess();

      runCommand(source, "admin", "split", "2", "--refuse-old-clients", "--yes")
          .assertFailure(1, "shard");
      runCommand(source, "admin", "split", "1", "--refuse-old-clients", "--yes").assertSuccess();
      appendToEachLog(client, 2);
      source.addServers(1);
      source.startNodes(source.getNodes());
      appendToEachLog(client, 3);
      assertThat(Polling.waitUntil(ClusterExtension.TIMEOUT, () -> readShardCount(source) == 4))
          .isTrue();
      appendToEachLog(client, 4);

      assertThat(client.list("").join()).hasSize(LOG_COUNT);
      assertThat(runCommand(source, "backup", "export", backup).assertSuccess())
          .contains("snapshot=2 ", "entries=" + 3 * LOG_COUNT + " ");
      runCommand(source, "backup", "verify", backup, "--compare").assertSuccess();
    }
    try (TemporaryCluster target = startCluster()) {
      runCommand(target.getCluster(), "admin", "split", "0", "--refuse-old-clients", "--yes")
          .assertSuccess();
      runCommand(target.getCluster(), "backup", "restore", backup).assertSuccess();
      runCommand(target.getCluster(), "backup", "verify", backup, "--compare").assertSuccess();
    }
  }

  private TemporaryCluster startCluster() throws IOException {
    return TemporaryCluster.start(
        directory, ClusterLayout.onFreePorts(1, 1).withShardCount(2), new LaunchOptions());
  }

  private static void appendToEachLog(GemlogClient client, long expectedEntryNumber) {
    assertThat(
            IntStream.range(0, LOG_COUNT)
                .mapToObj(index -> client.append("log/" + index, "entry".getBytes(UTF_8)))
                .toList())
        .map(CompletableFuture::join)
        .allMatch(result -> result.lastEntryNumber() == expectedEntryNumber);
  }

  private static int readShardCount(LocalCluster cluster) throws IOException {
    return runCommand(cluster, "admin", "status", "--json").parseJson().get("shardCount").asInt();
  }

  private static CommandResult runCommand(LocalCluster cluster, String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addAll(List.of("--timeout=60", "--directory=" + cluster.getDirectory()));
    return CommandResult.runCommand(command.toArray(String[]::new));
  }
}

package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.client.BackupClient;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.Directories;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A restored cluster loses a log whose numbers come from a salvage of the exported cluster. */
@Timeout(180)
final class SalvageAfterRestoreTest {
  private static final long RESTORED_NUMBER = 1_000_000_000_001L;

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(1, 1);

  @TempDir private Path directory;

  @Test
  void reusesNoRestoredNumber() throws IOException, InterruptedException {
    String backup = exportSalvagedLog().toString();
    CLUSTER.runCommand("backup", "restore", backup, "--timeout=60").assertSuccess();

    CLUSTER.runCommand("append", "lost", "old", "--timeout=60").assertSuccess();
    LocalNode server = CLUSTER.getCluster().getServer(1);
    server.kill();
    Directories.deleteTree(server.getDataDirectory());
    CLUSTER.getCluster().startNode(server.getId());
    CLUSTER.waitForStatus("gemlog admin salvage ");
    String allSealed = "\"sealedShardCount\":" + CLUSTER.getCluster().getLayout().shardCount();
    while (!CLUSTER.runCommand("admin", "status", "--json").assertSuccess().contains(allSealed)) {
      CLUSTER.runCommand("admin", "salvage", "--all", "--yes").assertSuccess();
    }
    CLUSTER.runCommand("admin", "accept-loss", "--all", "--yes").assertSuccess();

    assertThat(CLUSTER.runCommand("append", "doc", "new", "--timeout=60").assertSuccess())
        .isEqualTo("2000000000001\n");
    assertLostNamesSurviveARestore();
  }

  @Test
  void restoreOfASealedShardReusesNoNumber() throws IOException, InterruptedException {
    String backup = directory.resolve("backup").toString();
    try (TemporaryCluster source = startCluster()) {
      runCommand(source, "append", "lost", "old");
      LocalNode server = source.getCluster().getServer(1);
      server.kill();
      Directories.deleteTree(server.getDataDirectory());
      source.getCluster().startNode(server.getId());
      salvageShard(source);
      runCommand(source, "backup", "export", backup);
    }

    try (TemporaryCluster target = startCluster()) {
      runCommand(target, "backup", "restore", backup);

      assertThat(runCommand(target, "append", "lost", "new")).isEqualTo("1000000000001\n");
    }
  }

  @Test
  void restoreOfASealedShardReusesNoNumberOfARecreatedLog()
      throws IOException, InterruptedException {
    String backup = directory.resolve("backup").toString();
    Path oldDisk = directory.resolve("old-disk");
    try (TemporaryCluster source = startCluster()) {
      runCommand(source, "append", "recreated", "deleted");
      runCommand(source, "delete", "recreated");
      LocalNode server = source.getCluster().getServer(1);
      server.stop();
      Directories.copyTree(server.getDataDirectory(), oldDisk);
      source.getCluster().startNode(server.getId());
      runCommand(source, "append", "recreated", "lost");
      server.stop();
      Directories.deleteTree(server.getDataDirectory());
      Directories.copyTree(oldDisk, server.getDataDirectory());
      source.getCluster().startNode(server.getId());
      salvageShard(source);
      assertThat(runCommand(source, "backup", "export", backup)).contains("logs=1");
    }

    try (TemporaryCluster target = startCluster()) {
      runCommand(target, "backup", "restore", backup);
      runCommand(target, "backup", "verify", backup, "--compare");

      assertThat(runCommand(target, "append", "recreated", "new")).isEqualTo("1000000000001\n");
    }
  }

  private static void salvageShard(TemporaryCluster cluster) {
    while (!runCommand(cluster, "admin", "status", "--json").contains("\"sealedShardCount\":1")) {
      CommandResult.runCommand(
          "admin",
          "salvage",
          "--all",
          "--yes",
          "--directory=" + cluster.getCluster().getDirectory());
    }
  }

  private TemporaryCluster startCluster() throws IOException {
    return TemporaryCluster.start(
        directory, ClusterLayout.onFreePorts(1, 1).withShardCount(1), new LaunchOptions());
  }

  private static String runCommand(TemporaryCluster cluster, String... arguments) {
    Stream<String> options =
        Stream.of("--timeout=60", "--directory=" + cluster.getCluster().getDirectory());
    return CommandResult.runCommand(
            Stream.concat(Stream.of(arguments), options).toArray(String[]::new))
        .assertSuccess();
  }

  /** Restores a backup of {@link #CLUSTER}, whose lost names count as deleted. */
  private void assertLostNamesSurviveARestore() throws IOException {
    String backup = directory.resolve("second-backup").toString();
    CLUSTER.runCommand("backup", "export", backup, "--timeout=60").assertSuccess();

    ClusterLayout layout = ClusterLayout.onFreePorts(1, 1).withShardCount(3);
    try (TemporaryCluster target = TemporaryCluster.start(directory, layout, new LaunchOptions())) {
      String option = "--directory=" + target.getCluster().getDirectory();
      CommandResult.runCommand("backup", "restore", backup, "--timeout=60", option).assertSuccess();
      CommandResult.runCommand("backup", "verify", backup, "--timeout=60", option).assertSuccess();

      assertThat(
              CommandResult.runCommand("append", "lost", "new", "--timeout=60", option)
                  .assertSuccess())
          .isEqualTo("2000000000001\n");
    }
  }

  private Path exportSalvagedLog() throws IOException {
    Path backup = directory.resolve("backup");
    ClusterLayout layout = ClusterLayout.onFreePorts(1, 1).withShardCount(1);
    try (TemporaryCluster source = TemporaryCluster.start(directory, layout, new LaunchOptions());
        BackupClient client =
            source
                .getCluster()
                .createClientBuilder()
                .timeout(ClusterExtension.TIMEOUT)
                .buildBackupClient()) {
      client.importEntries("doc", RESTORED_NUMBER, 0, List.of(new byte[1])).join();
      CommandResult.runCommand(
              "backup",
              "export",
              backup.toString(),
              "--timeout=60",
              "--directory=" + source.getCluster().getDirectory())
          .assertSuccess();
    }
    return backup;
  }
}

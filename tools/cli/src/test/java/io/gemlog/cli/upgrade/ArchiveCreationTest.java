package io.gemlog.cli.upgrade;

import static io.gemlog.cli.upgrade.EarlierRelease.VERSION_0_1_0;
import static io.gemlog.cli.upgrade.EarlierRelease.VERSION_0_2_0;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.DirectoryFiles;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Creates the archives of {@code ArchivedClusterScenarioTest} and {@link ArchivedBackupTest}, which
 * describe their contents: {@code .ci/test-upgrade -Dtest=ArchiveCreationTest -DcreateArchives}.
 */
@EnabledIfSystemProperty(named = "createArchives", matches = ".+")
final class ArchiveCreationTest {
  private static final Path CLUSTER_ARCHIVES =
      Path.of("../../testing/simulation-tests/src/test/resources/releases");
  private static final int LOG_COUNT = 12;

  @TempDir private Path directory;

  @BeforeEach
  void defineCluster() throws IOException {
    LocalCluster.create(
        directory, ClusterLayout.onFreePorts(4, 3).withShardCount(4), new LaunchOptions());
    // The last value of a repeated key applies.
    Files.writeString(
        directory.resolve("cluster.properties"),
        "cluster-id=simulation\n",
        StandardOpenOption.APPEND);
  }

  @AfterEach
  void killNodes() throws IOException {
    LocalCluster.open(directory).kill();
  }

  @ParameterizedTest
  @EnumSource
  void archiveCrashedCluster(EarlierRelease release) throws Exception {
    LocalCluster cluster = release.startCluster(directory);
    appendToLogs(release, cluster, "a");
    cluster.kill();
    cluster.startNodes(cluster.getNodes());
    release.runCommand(cluster, "admin", "wait");
    appendToLogs(release, cluster, "b");
    killAndArchive(cluster, release + "-crashed");
  }

  @ParameterizedTest
  @EnumSource
  void archiveDegradedCluster(EarlierRelease release) throws Exception {
    LocalCluster cluster = release.startCluster(directory);
    appendToLogs(release, cluster, "a");
    cluster.getServer(1).kill();
    appendToLogs(release, cluster, "b");
    killAndArchive(cluster, release + "-degraded");
  }

  /** Without server-1, the upgrade to release 0.2.0 stays at its feature level 1. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void archiveClusterOfBothReleases(boolean degraded) throws Exception {
    LocalCluster first = VERSION_0_1_0.startCluster(directory);
    appendToLogs(VERSION_0_1_0, first, "a");
    first.stop();
    LocalCluster second = VERSION_0_2_0.openCluster(directory);
    List<LocalNode> nodes = second.getNodes();
    second.startNodes(nodes.subList(degraded ? 1 : 0, nodes.size()));
    appendToLogs(VERSION_0_2_0, second, "b");
    assertThat(VERSION_0_2_0.runCommand(second, "admin", "status"))
        .contains("Feature level " + (degraded ? 1 : 2));
    killAndArchive(second, degraded ? "both-degraded" : "both-crashed");
  }

  @ParameterizedTest
  @EnumSource
  void archiveBackup(EarlierRelease release) throws Exception {
    LocalCluster cluster = release.startCluster(directory);
    Path backup = directory.resolve("backup");
    appendToLogs(release, cluster, "a");
    release.runCommand(cluster, "backup", "export", backup.toString());
    appendToLogs(release, cluster, "b");
    release.runCommand(cluster, "trim", "log/1", "2");
    release.runCommand(cluster, "delete", "log/2");
    release.runCommand(cluster, "backup", "export", backup.toString());
    DirectoryFiles.createArchive(
        backup, ArchivedBackupTest.ARCHIVE_DIRECTORY.resolve(release + ".zip"));
  }

  private static void appendToLogs(EarlierRelease release, LocalCluster cluster, String entry)
      throws IOException, InterruptedException {
    for (int index = 0; index < LOG_COUNT; index++) {
      release.runCommand(cluster, "append", "log/" + index, entry);
    }
  }

  private void killAndArchive(LocalCluster cluster, String name) throws IOException {
    cluster.kill();
    Path contents = Files.createDirectory(directory.resolve("archive"));
    for (LocalNode node : cluster.getNodes()) {
      Files.delete(node.getDataDirectory().resolve(".lock"));
      Files.move(node.getDataDirectory(), contents.resolve(node.toString()));
    }
    DirectoryFiles.createArchive(contents, CLUSTER_ARCHIVES.resolve(name + ".zip"));
  }
}

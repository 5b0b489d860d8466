package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Only the owner can read entries, also in the files that an earlier version created. */
final class FilePermissionsTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(1, 1);

  @Test
  void nodesRestrictTheirDataDirectories() throws IOException {
    CLUSTER.getCluster().stop();
    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      assertPrivate(node.getDataDirectory());
      makeWorldReadable(node.getDataDirectory());
    }

    CLUSTER.getCluster().start();
    CLUSTER.getCluster().stop();

    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      assertPrivate(node.getDataDirectory());
    }
  }

  @Test
  void exportRestrictsEveryFileOfTheBackup(@TempDir Path directory) throws IOException {
    Path backup = directory.resolve("backup");
    CLUSTER.runCommand("append", "log", "secret").assertSuccess();
    CLUSTER.runCommand("backup", "export", backup.toString()).assertSuccess();
    assertPrivate(backup);
    makeWorldReadable(backup);

    CLUSTER.runCommand("backup", "export", backup.toString()).assertSuccess();

    List<Path> paths = listTree(backup);
    for (Path path : paths.subList(1, paths.size())) {
      assertPrivate(path);
    }
  }

  private static void makeWorldReadable(Path root) throws IOException {
    for (Path path : listTree(root)) {
      Files.setPosixFilePermissions(
          path,
          PosixFilePermissions.fromString(Files.isDirectory(path) ? "rwxr-xr-x" : "rw-r--r--"));
    }
  }

  private static void assertPrivate(Path root) throws IOException {
    for (Path path : listTree(root)) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .as("mode of %s", path)
          .endsWith("------");
    }
  }

  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}

package io.gemlog.cli.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

final class InterruptedExportTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(1, 1);

  @TempDir private Path backup;

  @Test
  void nextExportFreesTheSpaceOfAShardBeforeReachingIt() throws IOException {
    CLUSTER.runCommand("backup", "export", backup.toString(), "--timeout=60").assertSuccess();
    Path dataFile = Files.write(backup.resolve("data/shard-0"), new byte[1_000]);
    Path indexFile =
        Files.write(
            Files.createDirectory(backup.resolve("pending")).resolve("index-0"), new byte[1_000]);
    // The export of the shard then fails before it opens either file.
    Files.delete(backup.resolve("snapshot-1/index-0"));

    CLUSTER.runCommand("backup", "export", backup.toString(), "--timeout=60");

    assertThat(dataFile).isEmptyFile();
    assertThat(indexFile).doesNotExist();
  }
}

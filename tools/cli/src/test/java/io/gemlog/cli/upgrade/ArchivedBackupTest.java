package io.gemlog.cli.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.CommandResult;
import io.gemlog.cli.DirectoryFiles;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores the backups of earlier releases. Each has two snapshots of 12 logs. The second adds "b"
 * after "a", trims log/1 and deletes log/2.
 */
final class ArchivedBackupTest {
  static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/backups");

  @TempDir private Path backup;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void restoresEveryLog(String release) throws IOException {
    DirectoryFiles.extractArchive(ARCHIVE_DIRECTORY.resolve(release + ".zip"), backup);
    try (TemporaryCluster target = TemporaryCluster.start(1, 1);
        GemlogClient client = target.getCluster().createClientBuilder().build()) {
      String cluster = "--directory=" + target.getCluster().getDirectory();
      assertThat(runBackup("verify", "--snapshot=1")).contains("entries=12 ");

      runBackup("restore", cluster);

      runBackup("verify", cluster);
      assertThat(client.list("").join()).hasSize(11).doesNotContain("log/2");
      assertThat(readEntries(client, "log/0")).containsExactly("1=a", "2=b");
      assertThat(readEntries(client, "log/1")).containsExactly("2=b");
      assertThat(client.append("log/2", new byte[0]).join().lastEntryNumber()).isEqualTo(3);
    }
  }

  /** The log "doc" had a snapshot of its trimmed entries, of which the backup has only the row. */
  @Test
  void backupWithoutItsSnapshotsFailsVerificationAndRestoresTheRest() throws IOException {
    DirectoryFiles.extractArchive(ARCHIVE_DIRECTORY.resolve("0.3.0-by-0.2.0-command.zip"), backup);
    try (TemporaryCluster target = TemporaryCluster.start(1, 1);
        GemlogClient client =
            target.getCluster().createClientBuilder().storesEntryNumbers(false).build()) {
      String cluster = "--directory=" + target.getCluster().getDirectory();

      CommandResult.runCommand("backup", "verify", backup.toString())
          .assertFailure(1, "lacks snapshotCount=1", "log=doc");
      for (String command : List.of("restore", "verify")) {
        CommandResult.runCommand("backup", command, cluster, backup.toString())
            .assertFailure(1, "lacks snapshotCount=1", "log=doc");
      }

      assertThat(client.list("").join()).hasSize(12);
      assertThat(readEntries(client, "doc")).containsExactly("3=c");
    }
  }

  private String runBackup(String command, String option) {
    return CommandResult.runCommand("backup", command, option, backup.toString()).assertSuccess();
  }

  private static List<String> readEntries(GemlogClient client, String log) {
    return client.read(log, 1, 100).join().entries().stream()
        .map(entry -> entry.number() + "=" + new String(entry.data(), UTF_8))
        .toList();
  }
}

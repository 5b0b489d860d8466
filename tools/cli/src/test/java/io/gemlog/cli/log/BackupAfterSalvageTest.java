package io.gemlog.cli.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Exports from a sealed shard, which has lost writes that the backup holds. */
@Timeout(180)
final class BackupAfterSalvageTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);

  @TempDir private Path directory;

  @Test
  void refusesToExtendBackupAfterTrimWasLost() throws IOException, InterruptedException {
    List<LocalNode> members;
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      client.appendBatch("doc", List.of(new byte[1], new byte[2], new byte[3])).join();
      members = CLUSTER.waitForThreeMembers("doc");
      members.get(1).kill();
      members.get(2).kill();
      client.trim("doc", 3).join();
    }
    assertThat(runBackup("export", "old").assertSuccess()).contains("entries=1 ");

    LocalNode primary = members.getFirst();
    primary.kill();
    CLUSTER.getCluster().startNodes(members.subList(1, 3));
    CLUSTER.waitForStatus("waiting for the disk of " + primary);
    CLUSTER.runCommand("admin", "declare-lost", primary.toString(), "--yes").assertSuccess();
    CLUSTER.waitForStatus("gemlog admin salvage ");
    CLUSTER.waitForStatus("(?s)(server-\\d +\\S+ +up .*){2}");
    CLUSTER.runCommand("admin", "salvage", "--all", "--yes").assertSuccess();
    CLUSTER.waitForStatus(" 0 blocked");

    CommandResult export = runBackup("export", "old");
    assertThat(
            CommandResult.runCommand("backup", "verify", directory.resolve("old").toString())
                .assertSuccess())
        .contains("snapshot=1 ");
    export.assertFailure(1, "log=doc has firstEntryNumber=1", "export to a new directory");
    assertThat(runBackup("export", "new").assertSuccess()).contains("entries=3 ");
    runBackup("verify", "new").assertSuccess();
  }

  private CommandResult runBackup(String command, String backupName) {
    return CLUSTER.runCommand(
        "backup", command, directory.resolve(backupName).toString(), "--timeout=60");
  }
}

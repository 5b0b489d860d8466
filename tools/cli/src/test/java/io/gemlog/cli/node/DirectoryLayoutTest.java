package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.CommandResult;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.FreePorts;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
final class DirectoryLayoutTest {
  @ParameterizedTest
  @CsvSource({"server, notes.txt", "server, raft.log", "controller, server-identity"})
  void nodeLeavesDirectoryOfUnrelatedFilesUnchanged(
      String role, String fileName, @TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve(fileName), "text");
    Address address = new Address(ClusterLayout.HOST, FreePorts.findRange(2));

    CommandResult.runProcess(
            CommandResult.createProcess(
                role,
                "--id=1",
                "--cluster-id=test",
                "--address=" + address,
                "--controllers=" + address,
                "--data-directory=" + directory))
        .assertFailure(1, "is not empty", directory.toString(), fileName);

    assertThat(directory.toFile().list()).containsExactly(fileName);
  }

  @Test
  void recordOfSalvagesIsAccepted(@TempDir Path directory) throws IOException {
    emptyVolumeAndOwnDirectoryAreAccepted(NodeId.Role.SERVER, "salvages", directory);
  }

  @Test
  void unrelatedSubdirectoryIsRefused(@TempDir Path directory) throws IOException {
    Files.createDirectory(directory.resolve("photos"));

    assertThatThrownBy(() -> DirectoryLayout.of(NodeId.Role.SERVER).checkDirectory(directory))
        .hasMessageContaining("photos");
  }

  @ParameterizedTest
  @CsvSource({
    "SERVER, lost+found .snapshot .lock",
    "SERVER, server-identity.tmp checkpoint wal-1 run-2 index-3 damaged-1f-run-1",
    "SERVER, view view-copy stop-position",
    "SERVER, wal-1 expect-wal-1 skip-unreadable-pages",
    "SERVER, server-identity notes.txt",
    "CONTROLLER, lost+found raft.log.tmp raft.log.corrupt"
  })
  void emptyVolumeAndOwnDirectoryAreAccepted(
      NodeId.Role role, String fileNames, @TempDir Path directory) throws IOException {
    for (String name : fileNames.split(" ", -1)) {
      Files.createFile(directory.resolve(name));
    }

    assertThatNoException().isThrownBy(() -> DirectoryLayout.of(role).checkDirectory(directory));
  }
}

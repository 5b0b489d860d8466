package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cluster.NodeId;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.server.PartitionedServer;
import io.gemlog.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PartitionLayoutTest {
  @TempDir private Path directory;

  private int resolveCount(int id, String setting, int coreCount, long heapMib) {
    Settings settings =
        Settings.DEFAULTS
            .with(NodeSettings.ID, id)
            .with(NodeProcess.DATA_DIRECTORY, directory)
            .with(NodeSettings.PARTITIONS, setting);
    return PartitionLayout.resolveCount(settings, coreCount, heapMib << 20)
        .get(NodeSettings.PARTITIONS);
  }

  @ParameterizedTest
  @CsvSource({
    "1, auto, 1, 4096, 1",
    "1, auto, 2, 4096, 1",
    "1, auto, 8, 4096, 5",
    "1, auto, 8, 2000, 2",
    "1, auto, 8, 300, 1",
    "1, auto, 96, 31000, 16",
    "999999999, auto, 8, 8192, 1",
    "1, 3, 1, 300, 3"
  })
  void countFollowsTheCoresAndTheHeap(
      int id, String setting, int coreCount, long heapMib, int expectedCount) {
    assertThat(resolveCount(id, setting, coreCount, heapMib)).isEqualTo(expectedCount);
  }

  @Test
  void requestToSkipUnreadablePagesReachesEveryPartition() throws IOException {
    Path partition = Files.createDirectory(PartitionLayout.getDirectory(directory, 2));
    Files.createFile(partition.resolve("server-identity"));
    PartitionLayout.spreadSkipRequest(directory);
    assertThat(partition.resolve("skip-unreadable-pages")).doesNotExist();

    Files.createFile(directory.resolve("skip-unreadable-pages"));
    PartitionLayout.spreadSkipRequest(directory);

    assertThat(partition.resolve("skip-unreadable-pages")).exists();
  }

  @Test
  void countIncludesEveryStoredPartition() throws IOException {
    Files.createDirectory(PartitionLayout.getDirectory(directory, 3));

    assertThat(resolveCount(1, "auto", 1, 300)).isEqualTo(4);
    assertThat(resolveCount(1, "2", 1, 300)).isEqualTo(4);
  }

  @Test
  void existingDirectoryGainsPartitionsOnlyByTheSetting() throws IOException {
    Files.createFile(directory.resolve("server-identity"));

    assertThat(resolveCount(1, "auto", 8, 4096)).isOne();
    assertThat(resolveCount(1, "3", 8, 4096)).isEqualTo(3);
  }

  @Test
  void firstStartThatFailsAfterFormattingKeepsItsCount() throws IOException {
    PartitionLayout.storeCountIfNew(
        Settings.DEFAULTS
            .with(NodeProcess.DATA_DIRECTORY, directory)
            .with(NodeSettings.PARTITIONS, 5));
    DirectoryLayout.of(NodeId.Role.SERVER).checkDirectory(directory);
    Files.createFile(directory.resolve("server-identity"));

    assertThat(resolveCount(1, "auto", 8, 4096)).isEqualTo(5);
  }

  @Test
  void excessiveCountIsRefused() {
    assertThatThrownBy(() -> resolveCount(1, "65", 1, 300)).hasMessageContaining("limit of 64");
    assertThatThrownBy(() -> resolveCount(1 << 24, "2", 1, 300))
        .hasMessageContaining("limit of 1 for id=16777216");
  }

  @Test
  void partitionsDivideTheSizesOfTheirServer() {
    Settings server =
        Settings.DEFAULTS
            .with(MemoryShare.BUDGET, "8GiB")
            .with(StorageSettings.TAIL_CACHE_SIZE, "400MiB")
            .with(NodeSettings.PARTITIONS, 4);
    Settings partition = PartitionedServer.selectSettings(server, 1);

    assertThat(partition.get(StorageSettings.TAIL_CACHE_SIZE)).isEqualTo(100 << 20);
    assertThat(partition.get(ReplicationSettings.TRANSFER_RATE))
        .isEqualTo(server.get(ReplicationSettings.TRANSFER_RATE) / 4);
    assertThat(partition.get(StorageSettings.LOG_INDEX_SIZE))
        .isEqualTo(server.get(StorageSettings.LOG_INDEX_SIZE) / 4);
  }
}

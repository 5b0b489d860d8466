package io.gemlog.cli.node;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.PrivateFiles;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.DiskStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How many partitions a server runs, and where their files are. See journal/partitions.md. */
final class PartitionLayout {
  /** A saturated partition needs a core for its loop, and up to half of one for its workers. */
  private static final double CORES_PER_PARTITION = 1.5;

  private static final long MIN_HEAP_BYTES_PER_PARTITION = 768 << 20;
  private static final int MAX_AUTOMATIC_COUNT = 16;
  private static final String SKIP_UNREADABLE_PAGES = "skip-unreadable-pages";

  private PartitionLayout() {}

  /** Partition 0 has the data directory itself, so a directory of an earlier release is one. */
  static Path getDirectory(Path dataDirectory, int partition) {
    return partition == 0 ? dataDirectory : dataDirectory.resolve("partition-" + partition);
  }

  static int countStoredPartitions(Path dataDirectory) {
    int count = Partitions.MAX_COUNT;
    while (count > 1 && !Files.exists(getDirectory(dataDirectory, count - 1))) {
      count--;
    }
    return count;
  }

  /** Returns {@code settings} with the count to run, which includes every stored partition. */
  static Settings resolveCount(Settings settings, int coreCount, long heapBytes) {
    Path directory = settings.get(NodeProcess.DATA_DIRECTORY);
    int serverId = settings.get(NodeSettings.ID);
    int maxCount = serverId > Partitions.MAX_SERVER_ID ? 1 : Partitions.MAX_COUNT;
    int count = settings.get(NodeSettings.PARTITIONS);
    // A higher count moves replicas and cannot be undone, so an existing server needs the setting.
    if (settings.isAutomatic(NodeSettings.PARTITIONS) && !DiskStorage.isFormatted(directory)) {
      long supportedCount =
          Math.min(
              (long) (coreCount / CORES_PER_PARTITION), heapBytes / MIN_HEAP_BYTES_PER_PARTITION);
      count = Math.clamp(supportedCount, 1, Math.min(maxCount, MAX_AUTOMATIC_COUNT));
    }
    checkArgument(
        count <= maxCount,
        "partitions=%d exceeds the limit of %d for id=%d",
        count,
        maxCount,
        serverId);
    return settings.with(
        NodeSettings.PARTITIONS, Math.max(count, countStoredPartitions(directory)));
  }

  /**
   * Call it before a new directory is formatted, so that a first start that fails keeps its count.
   */
  static void storeCountIfNew(Settings settings) throws IOException {
    Path directory = settings.get(NodeProcess.DATA_DIRECTORY);
    if (!DiskStorage.isFormatted(directory)) {
      PrivateFiles.createDirectories(
          getDirectory(directory, settings.get(NodeSettings.PARTITIONS) - 1));
    }
  }

  /**
   * Passes an operator's request in the data directory on to each partition, which deletes its own.
   */
  static void spreadSkipRequest(Path dataDirectory) throws IOException {
    if (Files.exists(dataDirectory.resolve(SKIP_UNREADABLE_PAGES))) {
      for (int partition = 1; partition < countStoredPartitions(dataDirectory); partition++) {
        Path directory = getDirectory(dataDirectory, partition);
        if (DiskStorage.isFormatted(directory)) {
          PrivateFiles.openFile(directory.resolve(SKIP_UNREADABLE_PAGES)).close();
        }
      }
    }
  }
}

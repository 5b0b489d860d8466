package io.gemlog.backup;

import io.gemlog.runtime.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a backup, described in docs/backup.md. Data files only grow, and a snapshot exists
 * once its directory has been renamed, which happens after everything that it needs is durable.
 */
public record BackupDirectory(Path root) {
  private static final String SNAPSHOT_PREFIX = "snapshot-";
  private static final String LOCK = "lock";
  private static final String MANIFEST = "manifest";

  /** Returns the snapshot with the highest number, or null if there is none. */
  @Nullable Snapshot findLatestSnapshot() throws IOException {
    int number;
    try (Stream<Path> paths = Files.list(root)) {
      number =
          paths
              .filter(BackupDirectory::isSnapshot)
              .map(path -> path.getFileName().toString())
              .mapToInt(name -> Integer.parseInt(name.substring(SNAPSHOT_PREFIX.length())))
              .max()
              .orElse(0);
    }
    return number == 0 ? null : readSnapshot(number);
  }

  public Snapshot readLatestSnapshot() throws IOException {
    Snapshot snapshot = findLatestSnapshot();
    if (snapshot == null) {
      throw new IOException("directory=" + root + " holds no completed export");
    }
    return snapshot;
  }

  public Snapshot readSnapshot(int number) throws IOException {
    try (FrameReader reader = new FrameReader(getSnapshotDirectory(number).resolve(MANIFEST))) {
      Snapshot snapshot = reader.readFrame(Snapshot::readFrom);
      if (snapshot.number() != number) {
        throw reader.createDamageError("it belongs to snapshot=" + snapshot.number());
      }
      return snapshot;
    }
  }

  /**
   * Creates the directories for an export, and excludes other exports until the result is closed.
   */
  Closeable lockForExport() throws IOException {
    PrivateFiles.createDirectories(getDataDirectory());
    FileChannel lockFile = PrivateFiles.openFile(root.resolve(LOCK));
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("another export is writing to directory=" + root);
    }
    PrivateFiles.createDirectories(getPendingDirectory());
    restrictEarlierExports();
    return lockFile;
  }

  /** Leaves {@link #root} as it is, since it may also hold files that are not part of a backup. */
  private void restrictEarlierExports() throws IOException {
    PrivateFiles.restrictPath(root.resolve(LOCK));
    PrivateFiles.restrictDirectory(getDataDirectory());
    PrivateFiles.restrictDirectory(getPendingDirectory());
    try (DirectoryStream<Path> snapshots =
        Files.newDirectoryStream(root, BackupDirectory::isSnapshot)) {
      for (Path snapshot : snapshots) {
        PrivateFiles.restrictDirectory(snapshot);
      }
    }
  }

  private static boolean isSnapshot(Path path) {
    return path.getFileName().toString().matches(SNAPSHOT_PREFIX + "[0-9]{1,9}");
  }

  /**
   * Frees the space of an interrupted export after {@code latest}, which may have filled the disk.
   */
  void discardPendingExport(@Nullable Snapshot latest, int shardCount) throws IOException {
    for (int shard = 0; shard < shardCount; shard++) {
      Files.deleteIfExists(getPendingIndexFile(shard));
      if (Files.exists(getDataFile(shard))) {
        long retainedBytes = latest == null ? 0 : latest.shards().get(shard).dataBytes();
        new FrameWriter(getDataFile(shard), retainedBytes).close();
      }
    }
  }

  /** Makes the pending index files a snapshot. They and the data files must have been synced. */
  void commitSnapshot(Snapshot snapshot) throws IOException {
    try (FrameWriter writer = new FrameWriter(getPendingDirectory().resolve(MANIFEST), 0)) {
      writer.appendFrame(snapshot::writeTo);
      writer.sync();
    }
    for (Path directory :
        List.of(getDataDirectory(), getPendingDirectory(), root, root.resolve(".."))) {
      syncDirectory(directory);
    }
    Files.move(
        getPendingDirectory(),
        getSnapshotDirectory(snapshot.number()),
        StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(root);
  }

  Path getDataFile(int shard) {
    return getDataDirectory().resolve("shard-" + shard);
  }

  Path getIndexFile(Snapshot snapshot, int shard) {
    return getSnapshotDirectory(snapshot.number()).resolve("index-" + shard);
  }

  Path getPendingIndexFile(int shard) {
    return getPendingDirectory().resolve("index-" + shard);
  }

  private Path getDataDirectory() {
    return root.resolve("data");
  }

  private Path getPendingDirectory() {
    return root.resolve("pending");
  }

  private Path getSnapshotDirectory(int number) {
    return root.resolve(SNAPSHOT_PREFIX + number);
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}

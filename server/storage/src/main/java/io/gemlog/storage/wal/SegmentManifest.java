package io.gemlog.storage.wal;

import io.gemlog.storage.io.DataDirectory;
import java.io.IOException;
import java.util.List;

/**
 * Records which write-ahead log segments must exist. After a crash, nothing else on the disk shows
 * that the newest one is missing. Each segment is listed by an empty file, so that a full disk
 * never prevents a deletion. Thread-safe; its methods block.
 */
public final class SegmentManifest {
  private static final String PREFIX = "expect-";

  private SegmentManifest() {}

  /** Lists a segment whose directory entry is durable. This must precede its first batch. */
  public static void addSegment(DataDirectory directory, String name) throws IOException {
    directory.createEmptyFile(PREFIX + name);
    directory.syncDirectory();
  }

  /** Must precede the deletion or renaming of a segment, which need not be listed. */
  public static void removeSegment(DataDirectory directory, String name) throws IOException {
    if (directory.hasFile(PREFIX + name)) {
      directory.deleteFile(PREFIX + name);
      directory.syncDirectory();
    }
  }

  public static List<String> listSegments(DataDirectory directory) throws IOException {
    return directory.listFiles(PREFIX + DataDirectory.WAL_PREFIX).stream()
        .map(name -> name.substring(PREFIX.length()))
        .toList();
  }
}

package io.gemlog.runtime;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The data directory of one node, without subdirectories, and the threads that may block on it.
 *
 * <p>A power loss may drop or tear any write that {@link DiskFile#sync} has not covered, and undo
 * any creation, rename or deletion that {@link #syncDirectory} has not covered. Apart from startup
 * and shutdown, only workers call the blocking methods.
 */
public interface Disk {
  /**
   * Returns whether {@code failure} reports a full disk or an exceeded quota. Java does not expose
   * the error code, so this needs the English text, which the launcher selects.
   */
  static boolean isOutOfSpace(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains("No space left on device") || message.contains("quota exceeded");
  }

  /** Opens the file for reading and writing, and creates it if it does not exist. */
  DiskFile openFile(String name) throws IOException;

  /** Returns the names of all files, sorted. */
  List<String> listFiles() throws IOException;

  /** Renames atomically, replacing any file named {@code targetName}. Open files stay usable. */
  void renameFile(String sourceName, String targetName) throws IOException;

  /** Deletes the file if it exists. Open files stay usable. */
  void deleteFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  long getFreeBytes() throws IOException;

  /** Returns the marker with the values that the previous process left. A node calls it once. */
  BootMarker openBootMarker();

  /** Returns an executor whose tasks may block. With one thread, they run in submission order. */
  Executor createWorker(String name, int threadCount);

  /** Blocks the calling worker for about {@code nanos}, which leaves the disk to others. */
  void pauseWorker(long nanos);
}

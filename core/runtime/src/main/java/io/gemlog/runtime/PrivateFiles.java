package io.gemlog.runtime;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Keeps files and directories accessible to their owner only, whatever the umask is. */
public final class PrivateFiles {
  private static final Set<PosixFilePermission> OWNER_PERMISSIONS =
      Set.copyOf(PosixFilePermissions.fromString("rwx------"));

  private PrivateFiles() {}

  /** Creates {@code directory} and its missing parents with mode 0700. */
  public static void createDirectories(Path directory) throws IOException {
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_PERMISSIONS));
  }

  /** Opens {@code file} for reading and writing, and creates it with mode 0600 if it is absent. */
  public static FileChannel openFile(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Applies {@link #restrictPath} to {@code directory} and to the regular files in it. */
  public static void restrictDirectory(Path directory) throws IOException {
    restrictPath(directory);
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (!Files.isSymbolicLink(file)) {
          restrictPath(file);
        }
      }
    }
  }

  /**
   * Removes the permissions of the group and of others. It logs a warning for a path of another
   * user, such as the root of a volume, which only that user can change.
   */
  public static void restrictPath(Path path) throws IOException {
    try {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
      if (permissions.retainAll(OWNER_PERMISSIONS)) {
        Files.setPosixFilePermissions(path, permissions);
      }
    } catch (NoSuchFileException e) {
      // A merge may delete a file at any time.
    } catch (FileSystemException e) {
      LoggerFactory.getLogger(PrivateFiles.class)
          .warn("Cannot restrict path={} to its owner: {}", path, e.getReason());
    }
  }
}

package io.gemlog.runtime.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files that hold keys or tokens. A symbolic link stays, and its target is replaced. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Replaces {@code file} atomically. The new file has mode 0600 before it has any content. */
  public static void writeSecret(Path file, String text) throws IOException {
    replaceFile(file, text, /* keepsAccess= */ false);
  }

  /**
   * Like {@link #writeSecret}, but an existing file keeps its owner, group and mode. A node that
   * could no longer read the file would continue with its previous contents.
   */
  static void updateSecret(Path file, String text) throws IOException {
    replaceFile(file, text, /* keepsAccess= */ true);
  }

  private static void replaceFile(Path file, String text, boolean keepsAccess) throws IOException {
    boolean exists = Files.exists(file, LinkOption.NOFOLLOW_LINKS);
    if (exists && !Files.isRegularFile(file)) {
      throw new IOException("file=" + file + " is neither a regular file nor a link to one");
    }
    Path target = exists ? file.toRealPath() : file.toAbsolutePath();
    Path directory = target.resolveSibling("");
    Path temporaryFile =
        Files.createTempFile(
            directory,
            "secret",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try (FileChannel directoryChannel = FileChannel.open(directory)) {
      Files.writeString(temporaryFile, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      if (exists && keepsAccess) {
        copyAccess(target, temporaryFile);
      }
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
      directoryChannel.force(true);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static void copyAccess(Path source, Path destination) throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
    var view = Files.getFileAttributeView(destination, PosixFileAttributeView.class);
    view.setOwner(attributes.owner());
    view.setGroup(attributes.group());
    view.setPermissions(attributes.permissions());
  }
}

package io.gemlog.runtime.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files that hold keys or tokens. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Replaces {@code file} atomically. The new file has mode 0600 before it has any content. */
  public static void writeSecret(Path file, String text) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            file.toAbsolutePath().resolveSibling(""),
            "secret",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.writeString(temporaryFile, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}

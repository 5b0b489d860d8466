package io.gemlog.cli.admin;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Excludes other changes of a key file. Each change replaces that file, so the lock is another. */
record KeyFileLock(Path lockFile) implements Closeable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  static KeyFileLock acquireLock(Path keyFile) throws IOException {
    Path lockFile = Path.of((Files.exists(keyFile) ? keyFile.toRealPath() : keyFile) + ".changing");
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
      try {
        return new KeyFileLock(Files.createFile(lockFile));
      } catch (FileAlreadyExistsException _) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
    throw new IOException(
        "another command is changing the keys; if none is running, delete file=" + lockFile);
  }

  @Override
  public void close() throws IOException {
    Files.delete(lockFile);
  }
}

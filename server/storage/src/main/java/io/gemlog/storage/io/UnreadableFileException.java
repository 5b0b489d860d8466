package io.gemlog.storage.io;

import java.io.IOException;

/** The device failed a read of an open file. */
public final class UnreadableFileException extends IOException {
  private static final long serialVersionUID = 1;

  UnreadableFileException(String fileName, long offset, IOException cause) {
    super(
        "cannot read file=%s at offset=%d: %s".formatted(fileName, offset, cause.getMessage()),
        cause);
  }
}

package io.gemlog.storage.io;

import java.io.IOException;

/** Stored bytes are missing or fail their checksum. */
public final class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptFileException(String message) {
    super(message);
  }
}

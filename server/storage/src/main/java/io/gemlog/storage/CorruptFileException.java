package io.gemlog.storage;

import java.io.IOException;

/** Stored bytes are missing or fail their checksum. */
final class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptFileException(String message) {
    super(message);
  }
}

package io.gemlog.protocol.codec;

/** Bytes from the network or a disk do not follow the format. */
public final class MalformedDataException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }
}

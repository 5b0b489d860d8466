package io.gemlog.protocol.codec;

import java.util.zip.CRC32C;

/** The checksum that the stored formats and the cursors use. */
public final class Checksums {
  private Checksums() {}

  public static int computeCrc32c(byte[] array) {
    return computeCrc32c(array, 0, array.length);
  }

  public static int computeCrc32c(byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, length);
    return (int) checksum.getValue();
  }
}

package io.gemlog.storage.wal;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.storage.io.DataDirectory;
import java.io.IOException;

/**
 * The file in which a stopping server records how far its write-ahead log is durable. Nothing else
 * in the directory shows that the newest segment is missing.
 */
public final class StopPosition {
  private static final String FILE_NAME = "stop-position";

  private StopPosition() {}

  /** Writes the file, unless the disk is full. The log must be durable through {@code position}. */
  public static void savePosition(DataDirectory directory, long walNonce, long position)
      throws IOException {
    try {
      directory.replaceFile(FILE_NAME, writer -> writer.writeLong(walNonce).writeVarLong(position));
    } catch (IOException e) {
      directory.rethrowUnlessFull(e);
    }
  }

  /** Returns the position of the log with {@code walNonce}, or 0 if no intact file has it. */
  public static long loadPosition(DataDirectory directory, long walNonce) {
    try {
      ByteReader reader = directory.readFile(FILE_NAME);
      return reader.readLong() == walNonce ? reader.readVarLong() : 0;
    } catch (IOException | MalformedDataException _) {
      return 0;
    }
  }
}

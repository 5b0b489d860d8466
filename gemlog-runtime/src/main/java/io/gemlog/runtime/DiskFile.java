package io.gemlog.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Several threads may read it at once. */
public interface DiskFile extends Closeable {
  /** Fills {@code target} from {@code offset}, or throws {@link java.io.EOFException}. */
  void read(long offset, ByteBuffer target) throws IOException;

  /** Writes all of {@code source} at {@code offset}. */
  void write(long offset, ByteBuffer source) throws IOException;

  /** Makes the contents and size durable. After a failure, unsynced writes may be gone for good. */
  void sync() throws IOException;

  long getSize() throws IOException;

  void truncate(long size) throws IOException;
}

package io.gemlog.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Several threads may read it at once. */
public interface DiskFile extends Closeable {
  /** The alignment at which a write can bypass the page cache. */
  int PAGE_BYTES = 4096;

  /** Fills {@code target} from {@code offset}, or throws {@link java.io.EOFException}. */
  void read(long offset, ByteBuffer target) throws IOException;

  /** Writes all of {@code source} at {@code offset}. */
  void write(long offset, ByteBuffer source) throws IOException;

  /** Like {@link #read}, for data that is read once: it bypasses the page cache if it can. */
  default void readUncached(long offset, ByteBuffer target) throws IOException {
    read(offset, target);
  }

  /**
   * Like {@link #write}, but the whole pages from an aligned {@code offset} bypass the page cache
   * if they can. Only {@link #sync} makes them durable.
   */
  default void writeUncached(long offset, ByteBuffer source) throws IOException {
    write(offset, source);
  }

  /** Like {@link #writeUncached}, and makes these bytes and the size that they need durable. */
  default void writeDurably(long offset, ByteBuffer source) throws IOException {
    writeUncached(offset, source);
    sync();
  }

  /** Makes the contents and size durable. After a failure, unsynced writes may be gone for good. */
  void sync() throws IOException;

  long getSize() throws IOException;

  void truncate(long size) throws IOException;
}

package io.gemlog.runtime;

import static io.gemlog.runtime.DiskFile.PAGE_BYTES;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A second descriptor of a file, which bypasses the page cache. Its methods transfer a prefix of
 * their buffer, and leave the rest to the caller's ordinary descriptor. It is thread-safe.
 */
record DirectChannel(FileChannel channel) implements Closeable {
  /** A disk completes requests roughly in order, so this bounds what a sync queues behind. */
  private static final int MAX_TRANSFER_BYTES = 512 << 10;

  private static final ThreadLocal<ByteBuffer> ALIGNED_BUFFER =
      ThreadLocal.withInitial(
          () ->
              ByteBuffer.allocateDirect(MAX_TRANSFER_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES));

  /** Opens an existing file, or returns null if its file system has no direct I/O. */
  static @Nullable DirectChannel tryOpen(Path path, OpenOption... extraOptions) {
    try {
      // The option is in jdk.unsupported, which a runtime image may omit.
      Object direct =
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      Set<OpenOption> options = new HashSet<>(List.of(READ, WRITE, (OpenOption) direct));
      options.addAll(List.of(extraOptions));
      return new DirectChannel(FileChannel.open(path, options));
    } catch (IOException
        | ReflectiveOperationException
        | UnsupportedOperationException unsupported) {
      return null;
    }
  }

  /** Returns whether {@link #writePages} takes all of these bytes in one system call. */
  static boolean isOneTransfer(long offset, int length) {
    return offset % PAGE_BYTES == 0 && length % PAGE_BYTES == 0 && length <= MAX_TRANSFER_BYTES;
  }

  /** Writes the whole pages of {@code source}, and returns the offset at which it stopped. */
  long writePages(long offset, ByteBuffer source) throws IOException {
    long position = offset;
    while (position % PAGE_BYTES == 0 && source.remaining() >= PAGE_BYTES) {
      int length = Math.min(source.remaining(), MAX_TRANSFER_BYTES) & -PAGE_BYTES;
      ByteBuffer pages =
          ALIGNED_BUFFER.get().clear().limit(length).put(0, source, source.position(), length);
      int writtenBytes = channel.write(pages, position);
      source.position(source.position() + writtenBytes);
      position += writtenBytes;
    }
    return position;
  }

  /** Reads until {@code target} is full or the file ends, and returns the offset reached. */
  long readPages(long offset, ByteBuffer target) throws IOException {
    long position = offset;
    while (target.hasRemaining()) {
      int skippedBytes = (int) (position % PAGE_BYTES);
      int length = Math.min(target.remaining(), MAX_TRANSFER_BYTES - skippedBytes);
      ByteBuffer pages =
          ALIGNED_BUFFER
              .get()
              .clear()
              .limit((skippedBytes + length + PAGE_BYTES - 1) & -PAGE_BYTES);
      int count = Math.min(length, channel.read(pages, position - skippedBytes) - skippedBytes);
      if (count <= 0) {
        break;
      }
      target.put(pages.slice(skippedBytes, count));
      position += count;
    }
    return position;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

package io.gemlog.backup;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.Checksums;
import io.gemlog.runtime.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Appends checksummed frames to a file. They are durable after {@link #sync}. Not thread-safe. */
final class FrameWriter implements Closeable {
  /** The length of the payload and its checksum. */
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int BUFFER_BYTES = 256 << 10;

  private final FileChannel channel;
  private final ByteWriter buffer = new ByteWriter(BUFFER_BYTES);
  private long writtenBytes;

  /** Opens or creates {@code file}, and discards what follows its first {@code retainedBytes}. */
  FrameWriter(Path file, long retainedBytes) throws IOException {
    channel = PrivateFiles.openFile(file);
    writtenBytes = channel.truncate(retainedBytes).size();
    if (writtenBytes < retainedBytes) {
      channel.close();
      throw new IOException(
          "file=%s is truncated: it has bytes=%d, expected %d"
              .formatted(file, writtenBytes, retainedBytes));
    }
  }

  /** Returns the offset of the next frame. */
  long getOffset() {
    return writtenBytes + buffer.getSize();
  }

  void appendFrame(Consumer<ByteWriter> encoder) throws IOException {
    int start = buffer.getSize();
    encoder.accept(buffer.writeInt(0).writeInt(0));
    int length = buffer.getSize() - start - HEADER_BYTES;
    buffer.setInt(start, length);
    buffer.setInt(
        start + Integer.BYTES,
        Checksums.computeCrc32c(buffer.getArray(), start + HEADER_BYTES, length));
    if (buffer.getSize() >= BUFFER_BYTES) {
      flushBuffer();
    }
  }

  void sync() throws IOException {
    flushBuffer();
    channel.force(true);
  }

  private void flushBuffer() throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(buffer.getArray(), 0, buffer.getSize());
    while (bytes.hasRemaining()) {
      writtenBytes += channel.write(bytes, writtenBytes);
    }
    buffer.truncate(0);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

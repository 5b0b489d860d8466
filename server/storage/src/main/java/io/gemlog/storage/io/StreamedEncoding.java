package io.gemlog.storage.io;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.collections.MutableLong;

/**
 * Bytes that are encoded again for each use, so that they need no buffer of their size.
 *
 * @param encoder must write the same bytes each time
 */
public record StreamedEncoding(Consumer<ByteWriter> encoder) {
  private static final int WRITE_BYTES = 64 * DiskFile.PAGE_BYTES;

  public long countBytes() {
    MutableLong count = new MutableLong();
    ByteWriter.stream(encoder, (_, _, length) -> count.addAndGet(length));
    return count.get();
  }

  public int computeChecksum() {
    CRC32C checksum = new CRC32C();
    ByteWriter.stream(encoder, checksum::update);
    return (int) checksum.getValue();
  }

  /** Writes the bytes at the page-aligned {@code offset}, and syncs the file. */
  public void writeDurably(DiskFile file, long offset) throws IOException {
    FileSink sink = new FileSink(file, offset, (int) Math.min(countBytes(), WRITE_BYTES));
    try {
      ByteWriter.stream(encoder, sink);
      sink.writeBuffer();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    file.sync();
  }

  private static final class FileSink implements ByteWriter.Sink {
    private final DiskFile file;
    private final ByteBuffer buffer;
    private long fileOffset;

    FileSink(DiskFile file, long fileOffset, int bufferBytes) {
      this.file = file;
      this.fileOffset = fileOffset;
      this.buffer = ByteBuffer.allocate(bufferBytes);
    }

    @Override
    public void writeBytes(byte[] array, int offset, int length) {
      for (int copiedBytes = 0; copiedBytes < length; ) {
        if (!buffer.hasRemaining()) {
          writeBuffer();
        }
        int count = Math.min(length - copiedBytes, buffer.remaining());
        buffer.put(array, offset + copiedBytes, count);
        copiedBytes += count;
      }
    }

    void writeBuffer() {
      int length = buffer.position();
      try {
        file.writeUncached(fileOffset, buffer.flip());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      fileOffset += length;
      buffer.clear();
    }
  }
}

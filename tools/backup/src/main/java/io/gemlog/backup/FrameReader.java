package io.gemlog.backup;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.Checksums;
import io.gemlog.protocol.codec.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Function;

/** Reads and checks the frames of a {@link FrameWriter}. Not thread-safe. */
final class FrameReader implements Closeable {
  private final Path file;
  private final FileChannel channel;
  private long offset;

  FrameReader(Path file) throws IOException {
    this.file = file;
    this.channel = FileChannel.open(file);
  }

  void seek(long frameOffset) {
    offset = frameOffset;
  }

  /** Decodes the next frame. */
  <T> T readFrame(Function<ByteReader, T> decoder) throws IOException {
    ByteReader header = new ByteReader(readBytes(offset, FrameWriter.HEADER_BYTES));
    int length = header.readInt();
    if (length <= 0 || length > Limits.MAX_FRAME_BYTES) {
      throw createDamageError("invalid frame length=" + length);
    }
    byte[] payload = readBytes(offset + FrameWriter.HEADER_BYTES, length);
    if (header.readInt() != Checksums.computeCrc32c(payload, 0, length)) {
      throw createDamageError("checksum mismatch");
    }
    try {
      T value = decoder.apply(new ByteReader(payload));
      offset += FrameWriter.HEADER_BYTES + length;
      return value;
    } catch (MalformedDataException e) {
      throw new IOException("cannot read file=" + file + ": " + e.getMessage(), e);
    }
  }

  IOException createDamageError(String reason) {
    return new IOException("file=%s is damaged at offset=%d: %s".formatted(file, offset, reason));
  }

  private byte[] readBytes(long position, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, position + bytes.position()) < 0) {
        throw createDamageError("the file is truncated");
      }
    }
    return bytes.array();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

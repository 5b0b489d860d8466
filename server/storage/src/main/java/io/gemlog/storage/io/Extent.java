package io.gemlog.storage.io;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.Checksums;
import io.gemlog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.zip.CRC32C;

/**
 * A range of a file and its CRC32C. The referrer holds the checksum, so misplaced data fails it.
 */
public record Extent(long offset, int length, int checksum) {

  public long getEndOffset() {
    return offset + length;
  }

  /** Reads and verifies the range. */
  public ByteReader read(String fileName, DiskFile file) throws IOException {
    return new ByteReader(readBytes(fileName, file, /* cached= */ true));
  }

  public byte[] readBytes(String fileName, DiskFile file, boolean cached) throws IOException {
    if (length < 0 || offset > file.getSize() - length) {
      throw new CorruptFileException("file=" + fileName + " ends before offset=" + getEndOffset());
    }
    byte[] bytes = new byte[length];
    readRange(fileName, file, offset, ByteBuffer.wrap(bytes), cached);
    verify(fileName, bytes, 0);
    return bytes;
  }

  /** Fills {@code target}, or throws an {@link UnreadableFileException} if the device fails. */
  static void readRange(
      String fileName, DiskFile file, long offset, ByteBuffer target, boolean cached)
      throws IOException {
    try {
      if (cached) {
        file.read(offset, target);
      } else {
        file.readUncached(offset, target);
      }
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw new UnreadableFileException(fileName, offset, e);
    }
  }

  /** Returns whether the range is readable and valid on the device. It needs little memory. */
  public boolean isIntact(DiskFile file) {
    CRC32C crc = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(Math.min(length, BackgroundPacer.STEP_BYTES));
    try {
      for (long start = offset; start < getEndOffset(); start += buffer.limit()) {
        buffer.clear().limit((int) Math.min(buffer.capacity(), getEndOffset() - start));
        file.readUncached(start, buffer);
        crc.update(buffer.array(), 0, buffer.limit());
      }
    } catch (IOException _) {
      return false;
    }
    return (int) crc.getValue() == checksum;
  }

  /** Verifies the copy of the range that starts at {@code start} of {@code array}. */
  public void verify(String fileName, byte[] array, int start) throws CorruptFileException {
    if (Checksums.computeCrc32c(array, start, length) != checksum) {
      throw new CorruptFileException(
          "checksum mismatch in file=%s at offset=%d length=%d"
              .formatted(fileName, offset, length));
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(offset).writeVarLong(length).writeInt(checksum);
  }

  public static Extent readFrom(ByteReader reader) {
    return new Extent(reader.readVarLong(), reader.readVarInt(), reader.readInt());
  }
}

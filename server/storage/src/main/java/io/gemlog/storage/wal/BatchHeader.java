package io.gemlog.storage.wal;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.Checksums;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Precedes the entries of a batch in the write-ahead log. A batch is padded to whole pages, so that
 * writing it cannot tear the one before.
 *
 * @param position the total padded size of all earlier batches
 */
public record BatchHeader(long position, int payloadLength, int payloadChecksum) {
  public static final int SIZE_BYTES = 28;
  public static final int PAGE_BYTES = 4096;
  private static final int CHECKSUM_OFFSET = SIZE_BYTES - Integer.BYTES;

  static long getPaddedSize(long payloadLength) {
    return (SIZE_BYTES + payloadLength + PAGE_BYTES - 1) & -PAGE_BYTES;
  }

  long getEndPosition() {
    return position + getPaddedSize(payloadLength);
  }

  /** Overwrites the start of {@code batch}. */
  void writeTo(byte[] batch, long nonce) {
    ByteBuffer buffer = ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putLong(nonce).putLong(position).putInt(payloadLength).putInt(payloadChecksum);
    buffer.putInt(Checksums.computeCrc32c(batch, 0, CHECKSUM_OFFSET));
  }

  /** Returns the header at {@code offset} if it is intact and has {@code nonce}, or null. */
  static @Nullable BatchHeader parse(byte[] array, int offset, long nonce) {
    ByteReader reader = new ByteReader(array, offset, SIZE_BYTES);
    if (reader.readLong() != nonce) {
      return null;
    }
    BatchHeader header = new BatchHeader(reader.readLong(), reader.readInt(), reader.readInt());
    return reader.readInt() == Checksums.computeCrc32c(array, offset, CHECKSUM_OFFSET)
        ? header
        : null;
  }
}

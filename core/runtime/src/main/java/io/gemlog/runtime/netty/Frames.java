package io.gemlog.runtime.netty;

import io.gemlog.protocol.codec.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** The frame format: the payload's length and CRC32C, both little-endian, then the payload. */
final class Frames {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private Frames() {}

  /** Empties {@code writer} and reserves the header. Every frame starts in version 1. */
  static void openFrame(ByteWriter writer) {
    writer.truncate(0);
    writer.setVersion(1).writeLong(0);
  }

  static void completeHeader(ByteWriter writer) {
    int payloadBytes = writer.getSize() - HEADER_BYTES;
    writer.setInt(0, payloadBytes);
    writer.setInt(Integer.BYTES, computeChecksum(writer.getArray(), HEADER_BYTES, payloadBytes));
  }

  /** Completes the header, and returns a direct copy of the frame that the caller must release. */
  static ByteBuf finishFrame(ByteWriter writer) {
    completeHeader(writer);
    return PooledByteBufAllocator.DEFAULT
        .directBuffer(writer.getSize())
        .writeBytes(writer.getArray(), 0, writer.getSize());
  }

  static int countPayloadBytes(Consumer<ByteWriter> payloadEncoder) {
    int[] count = {0};
    ByteWriter.stream(payloadEncoder, (array, offset, length) -> count[0] += length);
    return count[0];
  }

  /** Returns a direct frame that the caller must release, without a copy in the heap. */
  static ByteBuf encodeLargeFrame(Consumer<ByteWriter> payloadEncoder, int payloadBytes) {
    ByteBuf frame =
        PooledByteBufAllocator.DEFAULT
            .directBuffer(HEADER_BYTES + payloadBytes)
            .writeIntLE(payloadBytes)
            .writeIntLE(0);
    CRC32C checksum = new CRC32C();
    ByteWriter.stream(
        payloadEncoder,
        (array, offset, length) -> {
          checksum.update(array, offset, length);
          frame.writeBytes(array, offset, length);
        });
    return frame.setIntLE(Integer.BYTES, (int) checksum.getValue());
  }

  static int computeChecksum(byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, length);
    return (int) checksum.getValue();
  }
}

package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.SpareArrays.EMPTY;

import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into the payloads of its {@link Frames}. It holds memory only during a frame
 * that spans reads, and allocates in proportion to the bytes received, whatever the length field
 * says.
 */
final class FrameParser {
  private static final int GROWTH_FACTOR = 4;

  /** The bytes "HTTP" as a length field. */
  private static final long HTTP_RESPONSE_START = 0x5054_5448L;

  private final FrameBuffers buffers;
  private int maxFrameBytes = Limits.MAX_FRAME_BYTES;
  private long header;
  private int headerBytes;
  private byte[] partialPayload = EMPTY;
  private int partialPayloadBytes;
  private long frameCount;

  /** A payload is valid until any parser of {@code buffers} is called again. */
  FrameParser(FrameBuffers buffers) {
    this.buffers = buffers;
  }

  /**
   * Returns the next verified payload, or null after it has consumed all of {@code input}.
   *
   * @throws MalformedDataException if the length or the checksum is invalid
   */
  @Nullable ByteReader readPayload(ByteBuf input) {
    for (; headerBytes < Frames.HEADER_BYTES; headerBytes++) {
      if (!input.isReadable()) {
        return null;
      }
      header = header >>> Byte.SIZE | (long) input.readByte() << (Long.SIZE - Byte.SIZE);
    }
    int length = getPayloadLength();
    byte[] decodeArray = buffers.getDecodeArray();
    if (partialPayloadBytes == 0 && length <= Math.min(input.readableBytes(), decodeArray.length)) {
      input.readBytes(decodeArray, 0, length);
      return completeFrame(decodeArray, length);
    }
    appendToPartialPayload(input, length);
    return partialPayloadBytes < length ? null : completeFrame(partialPayload, length);
  }

  void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  boolean isWithinFrame() {
    return headerBytes > 0;
  }

  /** Returns the declared length of the incomplete payload, or 0 if none of it has arrived. */
  int getIncompletePayloadLength() {
    return partialPayloadBytes == 0 ? 0 : (int) header;
  }

  /** Returns the number of frames that were completed or discarded. */
  long getFrameCount() {
    return frameCount;
  }

  int getBufferedBytes() {
    return partialPayload.length;
  }

  void discardFrame() {
    frameCount++;
    headerBytes = 0;
    buffers.inputArrays.releaseArray(partialPayload);
    partialPayload = EMPTY;
    partialPayloadBytes = 0;
  }

  private int getPayloadLength() {
    long length = header & 0xffff_ffffL;
    if (length > maxFrameBytes) {
      throw new MalformedDataException(
          length == HTTP_RESPONSE_START
              ? "this is the port of an HTTP server"
              : "frame bytes=" + length + " exceeds the limit of " + maxFrameBytes);
    }
    return (int) length;
  }

  private void appendToPartialPayload(ByteBuf input, int length) {
    int count = Math.min(input.readableBytes(), length - partialPayloadBytes);
    int newSize = partialPayloadBytes + count;
    if (partialPayload.length == 0) {
      partialPayload = buffers.inputArrays.acquireArray(length);
    }
    if (newSize > partialPayload.length) {
      int capacity =
          newSize > HeapSize.MAX_UNROUNDED_BYTES
              ? length
              : Math.min(HeapSize.MAX_UNROUNDED_BYTES, newSize * GROWTH_FACTOR);
      partialPayload = Arrays.copyOf(partialPayload, Math.min(length, capacity));
    }
    input.readBytes(partialPayload, partialPayloadBytes, count);
    partialPayloadBytes = newSize;
  }

  private ByteReader completeFrame(byte[] payload, int length) {
    discardFrame();
    int expectedChecksum = (int) (header >>> Integer.SIZE);
    int checksum = Frames.computeChecksum(payload, 0, length);
    if (checksum != expectedChecksum) {
      throw new MalformedDataException(
          "frame checksum=%08x does not match expectedChecksum=%08x"
              .formatted(checksum, expectedChecksum));
    }
    return new ByteReader(payload, 0, length);
  }
}

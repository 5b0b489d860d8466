package io.gemlog.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;

/**
 * Follows the boundaries of TLS records or HTTP/2 frames, whose decoders do not report what they
 * retain. In both, the first five bytes give the length. Owned by the loop.
 */
abstract sealed class FrameScanner {
  private static final int PREFIX_BYTES = 5;

  private long prefix;

  /** Of the current frame. It is negative within the bytes that precede the first frame. */
  private int receivedBytes;

  private FrameScanner(int skippedBytes) {
    receivedBytes = -skippedBytes;
  }

  /** Returns the length of the frame that starts with the five bytes of {@code prefix}. */
  abstract int getFrameBytes(long prefix);

  abstract void onFrameEnd(long prefix);

  /** Leaves the indexes of {@code input} unchanged. */
  final void scanInput(ByteBuf input) {
    for (int index = input.readerIndex(); index < input.writerIndex(); ) {
      int stepBytes = 1;
      if (receivedBytes >= PREFIX_BYTES) {
        stepBytes = Math.min(getFrameBytes(prefix) - receivedBytes, input.writerIndex() - index);
      } else if (receivedBytes >= 0) {
        prefix = prefix << Byte.SIZE | input.getUnsignedByte(index);
      }
      index += stepBytes;
      receivedBytes += stepBytes;
      if (receivedBytes == getDeclaredBytes() && receivedBytes > 0) {
        onFrameEnd(prefix);
        prefix = 0;
        receivedBytes = 0;
      }
    }
  }

  /** Returns how much of the incomplete frame has arrived. */
  final int getReceivedBytes() {
    return Math.max(0, receivedBytes);
  }

  /** Returns the length of the incomplete frame, or 0 while that is unknown. */
  final int getDeclaredBytes() {
    return receivedBytes < PREFIX_BYTES ? 0 : getFrameBytes(prefix);
  }

  /** Scans the encrypted input of a connection. */
  static final class TlsRecords extends FrameScanner {
    private long completeBytes;

    TlsRecords() {
      super(/* skippedBytes= */ 0);
    }

    @Override
    int getFrameBytes(long prefix) {
      return PREFIX_BYTES + (int) (prefix & 0xffff);
    }

    @Override
    void onFrameEnd(long prefix) {
      completeBytes += getFrameBytes(prefix);
    }

    /** Returns the total length of the complete records. */
    long getCompleteBytes() {
      return completeBytes;
    }
  }

  /** Scans the input of an HTTP/2 connection, from its preface. */
  static final class Http2Frames extends FrameScanner {
    private static final int PREFACE_BYTES = 24;

    private int headerBlockBytes;

    Http2Frames() {
      super(PREFACE_BYTES);
    }

    @Override
    int getFrameBytes(long prefix) {
      return Http2CodecUtil.FRAME_HEADER_LENGTH + (int) (prefix >> Short.SIZE);
    }

    @Override
    void onFrameEnd(long prefix) {
      byte type = (byte) (prefix >> Byte.SIZE);
      if (type == Http2FrameTypes.HEADERS || type == Http2FrameTypes.CONTINUATION) {
        boolean endsBlock = (prefix & Http2Flags.END_HEADERS) != 0;
        headerBlockBytes = endsBlock ? 0 : headerBlockBytes + getFrameBytes(prefix);
      }
    }

    /** Returns the length of the complete frames of an incomplete header block. */
    int getHeaderBlockBytes() {
      return headerBlockBytes;
    }
  }
}

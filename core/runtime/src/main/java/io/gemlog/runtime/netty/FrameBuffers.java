package io.gemlog.runtime.netty;

import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The heap buffers that the connections of one loop share, so that an idle connection holds none.
 * Only the loop may call it.
 */
final class FrameBuffers {
  /** The most that one read takes from a socket. */
  static final int MAX_READ_BYTES = 256 << 10;

  private static final int INITIAL_WRITER_BYTES = 512;
  private static final int MAX_POOLED_BYTES = 8 << 20;

  /**
   * A longer array is kept for the next large message. In the pool it would go to any connection,
   * and that message would grow another writer.
   */
  private static final int MAX_POOLED_WRITER_BYTES = 3 * NettyConnection.TARGET_FRAME_BYTES;

  /** Aborts the encoding of a message for which {@link Frames#encodeLargeFrame} needs no array. */
  static final class LargeMessageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LargeMessageException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  /** For frames that span reads. A released one is still decoded until the next read. */
  final SpareArrays inputArrays = new SpareArrays();

  private final SpareArrays outputArrays = new SpareArrays();
  private final byte[] decodeArray = new byte[MAX_READ_BYTES];
  private final Deque<ByteWriter> writers = new ArrayDeque<>();
  private int pooledBytes;

  /** Returns the array in which a frame that arrived in one read is decoded. */
  byte[] getDecodeArray() {
    return decodeArray;
  }

  /** Returns a writer that holds the header of an open frame. */
  ByteWriter acquireFrame() {
    ByteWriter writer = writers.pollLast();
    if (writer == null) {
      writer = new ByteWriter(INITIAL_WRITER_BYTES, this::allocateOutputArray);
    } else {
      pooledBytes -= writer.getArray().length;
    }
    Frames.openFrame(writer);
    return writer;
  }

  void releaseFrame(ByteWriter writer) {
    int capacity = writer.getArray().length;
    if (capacity > MAX_POOLED_WRITER_BYTES) {
      outputArrays.releaseArray(writer.getArray());
    } else if (pooledBytes + capacity <= MAX_POOLED_BYTES) {
      pooledBytes += capacity;
      writers.addLast(writer);
    }
  }

  private byte[] allocateOutputArray(int length) {
    if (length > HeapSize.MAX_UNROUNDED_BYTES) {
      throw new LargeMessageException();
    }
    byte[] spare =
        length > MAX_POOLED_WRITER_BYTES ? outputArrays.acquireArray(length) : SpareArrays.EMPTY;
    return spare.length > 0 ? spare : new byte[length];
  }
}

package io.gemlog.runtime.netty;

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
  private static final int MAX_SPARE_BYTES = 2 << 20;
  static final byte[] EMPTY = new byte[0];

  private final byte[] decodeArray = new byte[MAX_READ_BYTES];
  private final Deque<ByteWriter> writers = new ArrayDeque<>();
  private int pooledBytes;
  private byte[] spareArray = EMPTY;

  /** Returns the array in which a frame that arrived in one read is decoded. */
  byte[] getDecodeArray() {
    return decodeArray;
  }

  /** Returns the array of an earlier frame that spanned reads, if it suits, or an empty one. */
  byte[] acquireArray(int payloadBytes) {
    byte[] array = spareArray;
    if (payloadBytes > array.length || payloadBytes < array.length / 4) {
      return EMPTY;
    }
    spareArray = EMPTY;
    return array;
  }

  /** Keeps the largest array, since a large allocation usually touches new pages. */
  void releaseArray(byte[] array) {
    if (array.length > spareArray.length && array.length <= MAX_SPARE_BYTES) {
      spareArray = array;
    }
  }

  /** Returns a writer that holds the header of an open frame. */
  ByteWriter acquireFrame() {
    ByteWriter writer = writers.pollLast();
    if (writer == null) {
      writer = new ByteWriter(INITIAL_WRITER_BYTES);
    } else {
      pooledBytes -= writer.getArray().length;
    }
    Frames.openFrame(writer);
    return writer;
  }

  void releaseFrame(ByteWriter writer) {
    int capacity = writer.getArray().length;
    if (pooledBytes + capacity <= MAX_POOLED_BYTES) {
      pooledBytes += capacity;
      writers.addLast(writer);
    }
  }
}

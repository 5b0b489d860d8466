package io.gemlog.runtime.netty;

import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.codec.ByteWriter;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The heap buffers that the connections of one loop share, so that an idle connection holds none.
 * Only the loop may call it.
 */
final class FrameBuffers {
  /** The most that one read takes from a socket. */
  static final int MAX_READ_BYTES = 256 << 10;

  private static final int MAX_POOLED_BYTES = 8 << 20;
  private static final int MAX_EXPECTED_BYTES = 32 << 10;

  /**
   * A frame starts in the shortest likely array and returns each that it outgrows. Otherwise every
   * open frame would in time hold a long one, and overflow the pool. See
   * journal/collection-pauses.md.
   */
  private static final int[] POOLED_LENGTHS = {
    512, 2 << 10, 8 << 10, 32 << 10, 2 * NettyConnection.TARGET_FRAME_BYTES
  };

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
  private final List<Deque<byte[]>> pools =
      Stream.<Deque<byte[]>>generate(ArrayDeque::new).limit(POOLED_LENGTHS.length).toList();
  private final ByteWriter.Allocator allocator = this::replaceArray;
  private @Nullable ByteBuffer sendBuffer;
  private int pooledBytes;

  /** Returns the array in which a frame that arrived in one read is decoded. */
  byte[] getDecodeArray() {
    return decodeArray;
  }

  /**
   * Completes {@code frame}, which is below the target size, and returns how many of its bytes
   * {@code socket} has accepted. That is 0 after an error, which Netty's next attempt reports.
   */
  int trySendFrame(ByteWriter frame, Socket socket) {
    if (sendBuffer == null) {
      sendBuffer = ByteBuffer.allocateDirect(NettyConnection.TARGET_FRAME_BYTES);
    }
    Frames.completeHeader(frame);
    sendBuffer.put(0, frame.getArray(), 0, frame.getSize());
    try {
      return socket.send(sendBuffer, 0, frame.getSize());
    } catch (IOException e) {
      return 0;
    }
  }

  /** Returns a writer that holds the header of an open frame. */
  ByteWriter acquireFrame() {
    return acquireFrame(0);
  }

  /** Like {@link #acquireFrame()}, but a frame of {@code expectedBytes} need not be copied. */
  ByteWriter acquireFrame(int expectedBytes) {
    ByteWriter writer =
        new ByteWriter(acquireArray(Math.min(expectedBytes, MAX_EXPECTED_BYTES)), allocator);
    Frames.openFrame(writer);
    return writer;
  }

  void releaseFrame(ByteWriter writer) {
    releaseArray(writer.getArray());
  }

  private byte[] replaceArray(byte[] previous, int length) {
    if (length > HeapSize.MAX_UNROUNDED_BYTES) {
      throw new LargeMessageException();
    }
    byte[] array = acquireArray(length);
    releaseArray(previous);
    return array;
  }

  private byte[] acquireArray(int length) {
    int index = findPoolIndex(length);
    if (index == POOLED_LENGTHS.length) {
      byte[] spare = outputArrays.acquireArray(length);
      return spare.length > 0 ? spare : new byte[length];
    }
    byte[] array = pools.get(index).pollLast();
    if (array == null) {
      return new byte[POOLED_LENGTHS[index]];
    }
    pooledBytes -= POOLED_LENGTHS[index];
    return array;
  }

  private void releaseArray(byte[] array) {
    int index = findPoolIndex(array.length);
    if (index == POOLED_LENGTHS.length) {
      outputArrays.releaseArray(array);
    } else if (pooledBytes + array.length <= MAX_POOLED_BYTES) {
      pooledBytes += array.length;
      pools.get(index).addLast(array);
    }
  }

  /** Returns the index of the first pooled length of at least {@code length}, or their count. */
  private static int findPoolIndex(int length) {
    int index = 0;
    while (index < POOLED_LENGTHS.length && POOLED_LENGTHS[index] < length) {
      index++;
    }
    return index;
  }
}

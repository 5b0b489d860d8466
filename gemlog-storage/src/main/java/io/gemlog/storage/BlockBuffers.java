package io.gemlog.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * The arrays that a set of {@link RunCursor}s reads blocks into, reused by the next set. New arrays
 * were a quarter of all allocation under reads of old entries, and those of a scan survive
 * collections and lengthen them. Owned by one thread at a time.
 */
final class BlockBuffers {
  private final long maxRetainedBytes;
  private final List<byte[]> arrays = new ArrayList<>();
  private int usedCount;

  /** Retains every array, for an instance that ends with its task. */
  BlockBuffers() {
    this(Long.MAX_VALUE);
  }

  BlockBuffers(long maxRetainedBytes) {
    this.maxRetainedBytes = maxRetainedBytes;
  }

  /**
   * Returns an array of at least {@code length} bytes, valid until {@link #releaseArrays}.
   *
   * @param previous the caller's array, which the result replaces, or an empty one
   */
  byte[] growArray(byte[] previous, int length) {
    int index = previous.length == 0 ? usedCount++ : arrays.indexOf(previous);
    if (index == arrays.size()) {
      arrays.add(new byte[length]);
    } else if (arrays.get(index).length < length) {
      arrays.set(index, new byte[length]);
    }
    return arrays.get(index);
  }

  /** Makes the arrays available again. No cursor that has used one may move afterwards. */
  void releaseArrays() {
    usedCount = 0;
    long retainedBytes = 0;
    for (byte[] array : arrays) {
      retainedBytes += array.length;
    }
    while (retainedBytes > maxRetainedBytes) {
      retainedBytes -= arrays.removeLast().length;
    }
  }
}

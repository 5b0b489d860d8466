package io.gemlog.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * The arrays that one worker reads blocks into, query after query. New ones were a quarter of all
 * allocation under reads of old entries. Owned by that worker.
 */
final class BlockBuffers {
  private static final int MAX_ARRAY_COUNT = 4;
  private static final int MAX_ARRAY_BYTES = 256 << 10;

  private final List<byte[]> arrays = new ArrayList<>();
  private int usedCount;

  /** Returns an array of at least {@code length} bytes, valid until {@link #releaseArrays}. */
  byte[] acquireArray(int length) {
    if (usedCount == MAX_ARRAY_COUNT || length > MAX_ARRAY_BYTES) {
      return new byte[length];
    }
    if (usedCount == arrays.size()) {
      arrays.add(new byte[length]);
    } else if (arrays.get(usedCount).length < length) {
      arrays.set(usedCount, new byte[length]);
    }
    return arrays.get(usedCount++);
  }

  void releaseArrays() {
    usedCount = 0;
  }
}

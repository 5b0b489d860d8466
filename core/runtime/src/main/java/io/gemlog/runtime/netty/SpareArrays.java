package io.gemlog.runtime.netty;

import java.util.ArrayList;
import java.util.List;

/**
 * The longest arrays of earlier large frames, since a large allocation usually touches new pages
 * and starts a collection. Only the loop may call it.
 */
final class SpareArrays {
  static final byte[] EMPTY = new byte[0];

  private static final int MAX_ARRAY_BYTES = 2 << 20;
  private static final int MAX_ARRAY_COUNT = 4;

  /** Shortest first. */
  private final List<byte[]> arrays = new ArrayList<>();

  /** Returns an array of one to four times {@code length}, or an empty one. */
  byte[] acquireArray(int length) {
    int index = findIndex(length);
    return index < arrays.size() && length >= arrays.get(index).length / 4
        ? arrays.remove(index)
        : EMPTY;
  }

  void releaseArray(byte[] array) {
    if (array.length > 0 && array.length <= MAX_ARRAY_BYTES) {
      arrays.add(findIndex(array.length), array);
      if (arrays.size() > MAX_ARRAY_COUNT) {
        arrays.remove(0);
      }
    }
  }

  /** Returns the index of the first array of at least {@code length}, or their count. */
  private int findIndex(int length) {
    int index = 0;
    while (index < arrays.size() && arrays.get(index).length < length) {
      index++;
    }
    return index;
  }
}

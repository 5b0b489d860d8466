package io.gemlog.http.stream.format;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;

/**
 * Parts of a request body, copied on access. A body may hold a million JSON values, whose arrays
 * would take 14 times its size; this list takes an eighth. Only ascending access is fast.
 */
final class BodySlices extends AbstractList<byte[]> {
  private final byte[] body;

  /** The start and the end of every slice. */
  private final BitSet bounds = new BitSet();

  private int size;

  // The slice that was accessed last.
  private int currentIndex = -1;
  private int currentStart;
  private int currentEnd = -1;

  BodySlices(byte[] body) {
    this.body = body;
  }

  /** Adds a slice that is not empty, and starts at least one byte after the previous one ends. */
  void addSlice(int start, int end) {
    bounds.set(start);
    bounds.set(end);
    size++;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public byte[] get(int index) {
    if (Objects.checkIndex(index, size) < currentIndex) {
      currentIndex = -1;
      currentEnd = -1;
    }
    for (; currentIndex < index; currentIndex++) {
      currentStart = bounds.nextSetBit(currentEnd + 1);
      currentEnd = bounds.nextSetBit(currentStart + 1);
    }
    return Arrays.copyOfRange(body, currentStart, currentEnd);
  }
}

package io.gemlog.storage;

import java.util.function.IntPredicate;

/** Searches a sorted sequence that is accessed by index. */
public final class BinarySearch {
  private BinarySearch() {}

  /** Returns the first index in {@code [from, to)} for which {@code isBefore} is false, or to. */
  public static int findBoundary(int from, int to, IntPredicate isBefore) {
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (isBefore.test(middle)) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }
}

package io.gemlog.storage;

import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Moves forward through the changes of one replica in key order. Owned by one worker. */
interface ChangeCursor {
  /**
   * Moves to the first change, at or after the current one, for which {@code isBefore} is false.
   *
   * @param isBefore true for a prefix of all keys
   * @return that change, or null at the end
   */
  @Nullable EncodedChange seek(Predicate<StoreKey> isBefore) throws DamagedChunkException;

  /** Moves past the current change, which must exist, and returns the next one or null. */
  @Nullable EncodedChange next() throws DamagedChunkException;

  default @Nullable EncodedChange seekFirst() throws DamagedChunkException {
    return seek(_ -> false);
  }

  /** Returns the first index in {@code [from, to)} for which {@code isBefore} is false, or to. */
  static int findBoundary(int from, int to, IntPredicate isBefore) {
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

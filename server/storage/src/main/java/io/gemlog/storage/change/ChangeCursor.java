package io.gemlog.storage.change;

import io.gemlog.storage.run.DamagedChunkException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Moves forward through the changes of one replica in key order. Owned by one worker. */
public interface ChangeCursor {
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
}

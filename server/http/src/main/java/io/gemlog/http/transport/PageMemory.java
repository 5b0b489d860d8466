package io.gemlog.http.transport;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** The memory for the pages that the responses of one loop hold. Only that loop may call it. */
public interface PageMemory {
  boolean hasCapacity(long bytes);

  boolean tryReserve(long bytes);

  /**
   * Waits until {@code bytes} fit, reserves them and passes their count to {@code onResume}. That
   * gets 0 instead if {@code isNeeded} becomes false first.
   */
  void reserveInTurn(long bytes, BooleanSupplier isNeeded, LongConsumer onResume);

  void releaseReservation(long bytes);
}

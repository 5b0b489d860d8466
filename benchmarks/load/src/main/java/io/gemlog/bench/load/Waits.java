package io.gemlog.bench.load;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Polls conditions on the thread that controls a {@link Load}. */
public final class Waits {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private Waits() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /** Waits until {@code condition} is true, or {@code progress} is constant for {@code timeout}. */
  public static void waitWhileProgressing(
      Duration timeout, LongSupplier progress, BooleanSupplier condition)
      throws InterruptedException {
    long previousProgress;
    do {
      previousProgress = progress.getAsLong();
    } while (!waitUntil(timeout, condition) && progress.getAsLong() != previousProgress);
  }
}

package io.gemlog.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for conditions of other processes, which send no notification. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(10);

  @FunctionalInterface
  public interface Condition {
    boolean isSatisfied() throws IOException;
  }

  private Polling() {}

  /** Returns whether {@code condition} held within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.isSatisfied()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      try {
        Thread.sleep(INTERVAL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for the cluster");
      }
    }
    return true;
  }
}

package io.gemlog.runtime.netty;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Predicts a young collection, which stops every thread, from the rate at which the eden space
 * fills. Owned by one loop. See journal/announced-pauses.md.
 */
final class CollectionForecast {
  /** Several calls fall within this time, even if the rate doubles. */
  static final long HORIZON_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  /** Below this many bytes per second, collections are short, and a region lasts too long. */
  private static final double MIN_RATE = 16 << 20;

  /** The usage rises by whole regions, so the rate is a mean over about this time. */
  private static final double SMOOTHING_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final MemoryUsage NO_EDEN = new MemoryUsage(0, 0, 0, 0);

  private final Supplier<MemoryUsage> eden;
  private long previousNanos;
  private long previousBytes = Long.MAX_VALUE;
  private double bytesPerSecond;

  CollectionForecast(Supplier<MemoryUsage> eden) {
    this.eden = eden;
  }

  /** A concurrent collector has no eden space, and no pause is ever expected. */
  static CollectionForecast ofThisProcess() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().endsWith("Eden Space"))
        .findAny()
        .map(pool -> new CollectionForecast(pool::getUsage))
        .orElseGet(() -> new CollectionForecast(() -> NO_EDEN));
  }

  boolean expectsCollection(long nowNanos) {
    MemoryUsage usage = eden.get();
    if (usage.getUsed() >= previousBytes && nowNanos > previousNanos) {
      double elapsedNanos = (double) (nowNanos - previousNanos);
      double rate = (usage.getUsed() - previousBytes) * 1e9 / elapsedNanos;
      bytesPerSecond += (rate - bytesPerSecond) * elapsedNanos / (elapsedNanos + SMOOTHING_NANOS);
    }
    previousNanos = nowNanos;
    previousBytes = usage.getUsed();
    return bytesPerSecond >= MIN_RATE
        && usage.getCommitted() - usage.getUsed() <= bytesPerSecond * HORIZON_NANOS / 1e9;
  }
}

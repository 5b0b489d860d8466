package io.gemlog.runtime.netty;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Predicts a long young collection, which stops every thread, from the rate at which the eden space
 * fills and from the length of the last ones. Owned by one loop. See journal/announced-pauses.md.
 */
final class CollectionForecast {
  /** Several calls fall within this time, even if the rate doubles. */
  static final long HORIZON_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  /** Below this many bytes per second, collections are short, and a region lasts too long. */
  private static final double MIN_RATE = 16 << 20;

  /** The usage rises by whole regions, so the rate is a mean over about this time. */
  private static final double SMOOTHING_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Shorter pauses suspend no server, so their notices would only delay real suspensions. */
  private static final long MAX_SHORT_PAUSE_MILLIS = 10;

  /** Long pauses come in series: after a start, with new subscriptions, and with a backlog. */
  private static final int MIN_SHORT_PAUSE_COUNT = 2;

  /** This many new subscriptions add about 2 ms to a collection. */
  static final int MAX_LONG_LIVED_OBJECTS = 5_000;

  /** Covers the first long pause of a series, which the last one does not predict. */
  private static final long MIN_EXPECTED_PAUSE_MILLIS = 25;

  private static final long NANOS_PER_LONG_LIVED_OBJECT = 500;

  private static final MemoryUsage NO_EDEN = new MemoryUsage(0, 0, 0, 0);

  private final Supplier<MemoryUsage> eden;
  private final LongSupplier totalPauseMillis;
  private long previousPauseMillis;
  private long lastPauseMillis;
  private long shortPauseCount;
  private long longLivedObjectCount;
  private long previousNanos;
  private long previousBytes = Long.MAX_VALUE;
  private double bytesPerSecond;

  CollectionForecast(Supplier<MemoryUsage> eden, LongSupplier totalPauseMillis) {
    this.totalPauseMillis = totalPauseMillis;
    this.eden = eden;
  }

  /** A concurrent collector has no eden space, and no pause is ever expected. */
  static CollectionForecast ofThisProcess() {
    List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    LongSupplier totalPauseMillis =
        () -> collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().endsWith("Eden Space"))
        .findAny()
        .map(pool -> new CollectionForecast(pool::getUsage, totalPauseMillis))
        .orElseGet(() -> new CollectionForecast(() -> NO_EDEN, totalPauseMillis));
  }

  void recordLongLivedObject() {
    longLivedObjectCount++;
  }

  /** Returns for how long the process may soon stop, or 0 if no long pause is near. */
  long predictPauseNanos(long nowNanos) {
    return expectsCollection(nowNanos)
        ? TimeUnit.MILLISECONDS.toNanos(Math.max(MIN_EXPECTED_PAUSE_MILLIS, 2 * lastPauseMillis))
            + longLivedObjectCount * NANOS_PER_LONG_LIVED_OBJECT
        : 0;
  }

  boolean expectsCollection(long nowNanos) {
    MemoryUsage usage = eden.get();
    if (usage.getUsed() >= previousBytes && nowNanos > previousNanos) {
      double elapsedNanos = (double) (nowNanos - previousNanos);
      double rate = (usage.getUsed() - previousBytes) * 1e9 / elapsedNanos;
      bytesPerSecond += (rate - bytesPerSecond) * elapsedNanos / (elapsedNanos + SMOOTHING_NANOS);
    }
    if (usage.getUsed() < previousBytes) {
      recordCollection();
    }
    previousNanos = nowNanos;
    previousBytes = usage.getUsed();
    return (shortPauseCount < MIN_SHORT_PAUSE_COUNT
            || longLivedObjectCount > MAX_LONG_LIVED_OBJECTS)
        && bytesPerSecond >= MIN_RATE
        && usage.getCommitted() - usage.getUsed() <= bytesPerSecond * HORIZON_NANOS / 1e9;
  }

  private void recordCollection() {
    long pauseMillis = totalPauseMillis.getAsLong() - previousPauseMillis;
    previousPauseMillis += pauseMillis;
    lastPauseMillis = pauseMillis;
    longLivedObjectCount = 0;
    shortPauseCount = pauseMillis <= MAX_SHORT_PAUSE_MILLIS ? shortPauseCount + 1 : 0;
  }
}

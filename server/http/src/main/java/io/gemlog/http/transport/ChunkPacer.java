package io.gemlog.http.transport;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Spaces the writes of chunks to each WebSocket while the loop lacks CPU time, so that one write
 * carries several. A write costs about 12 microseconds, whatever it carries. The interval is
 * proportional to the lateness of the loop's timers, and a chunk after a quiet interval leaves at
 * once. Owned by the loop. See journal/tabs-per-core.md.
 */
final class ChunkPacer {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int MIN_INTERVAL_TICKS = 2;
  private static final int MAX_INTERVAL_TICKS = 8;
  private static final int INTERVAL_PER_LATENESS = 24;

  /** Fewer take under 5% of the loop, so their delay would gain nothing. */
  private static final int MIN_CHUNKS_PER_TICK = 20;

  /** One pause of the collector is no shortage. */
  private static final long MAX_LATENESS_NANOS = TICK_NANOS;

  /** The number of ticks over which lateness and chunks are averaged. */
  private static final int SMOOTHING_TICKS = 32;

  /** Runs a task on the loop. */
  interface Scheduler {
    void scheduleTask(long delayNanos, Runnable task);
  }

  private final LongSupplier clock;
  private final Scheduler scheduler;
  private final Runnable tickTask = this::handleTick;

  /** The flushes that are due at each tick, modulo the size. */
  private final List<Queue<Runnable>> flushesByTick =
      Stream.<Queue<Runnable>>generate(ArrayDeque::new).limit(MAX_INTERVAL_TICKS + 1L).toList();

  private long tick = MAX_INTERVAL_TICKS;
  private long tickDueNanos;
  private boolean ticking;
  private int delayedCount;
  private int chunkCount;
  private double meanChunkCount;
  private double meanLatenessNanos;
  private long intervalTicks;

  ChunkPacer(LongSupplier clock, Scheduler scheduler) {
    this.clock = clock;
    this.scheduler = scheduler;
  }

  /** Returns the current time in ticks, which stops while no chunk is written. */
  long getTick() {
    return tick;
  }

  /**
   * Counts a chunk, and returns whether it must wait, given the tick of its socket's last flush.
   */
  boolean recordChunk(long flushTick) {
    chunkCount++;
    if (!ticking) {
      ticking = true;
      tickDueNanos = clock.getAsLong();
      scheduleTick();
    }
    return tick < flushTick + intervalTicks;
  }

  /** Runs {@code flush} at the end of the interval. {@link #recordChunk} has just returned true. */
  void delayFlush(long flushTick, Runnable flush) {
    delayedCount++;
    getFlushes(flushTick + intervalTicks).add(flush);
  }

  private Queue<Runnable> getFlushes(long dueTick) {
    return flushesByTick.get((int) (dueTick % flushesByTick.size()));
  }

  private void scheduleTick() {
    tickDueNanos += TICK_NANOS;
    scheduler.scheduleTask(tickDueNanos - clock.getAsLong(), tickTask);
  }

  private void handleTick() {
    long latenessNanos = Math.max(0, clock.getAsLong() - tickDueNanos);
    long elapsedTicks = 1 + latenessNanos / TICK_NANOS;
    tickDueNanos += (elapsedTicks - 1) * TICK_NANOS;
    for (long count = Math.min(elapsedTicks, flushesByTick.size()); count > 0; count--) {
      Queue<Runnable> flushes = getFlushes(++tick);
      delayedCount -= flushes.size();
      while (!flushes.isEmpty()) {
        flushes.remove().run();
      }
    }
    meanLatenessNanos +=
        (Math.min(latenessNanos, MAX_LATENESS_NANOS) - meanLatenessNanos) / SMOOTHING_TICKS;
    meanChunkCount += ((double) chunkCount / elapsedTicks - meanChunkCount) / SMOOTHING_TICKS;
    long ticks = (long) (INTERVAL_PER_LATENESS * meanLatenessNanos / TICK_NANOS);
    intervalTicks =
        meanChunkCount < MIN_CHUNKS_PER_TICK || ticks < MIN_INTERVAL_TICKS
            ? 0
            : Math.min(ticks, MAX_INTERVAL_TICKS);
    ticking = chunkCount > 0 || delayedCount > 0 || intervalTicks > 0;
    chunkCount = 0;
    if (ticking) {
      scheduleTick();
    }
  }
}

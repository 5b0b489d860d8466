package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.Settings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * The active memtable, those waiting for their flush, and the flushed ones that serve tail reads.
 */
final class Memtables {
  private static final int MIN_SLAB_BYTES = 16 << 10;

  private final long memtableBytes;
  private final long cacheLimitBytes;
  private final int slabBytes;
  private final Deque<ByteWriter> freeSlabs = new ArrayDeque<>();
  private final Deque<Memtable> frozen = new ArrayDeque<>();
  private final Deque<Memtable> cached = new ArrayDeque<>();

  private long cachedBytes;
  private Memtable active;

  Memtables(Settings settings) {
    memtableBytes = settings.get(StorageSettings.MEMTABLE_SIZE);
    cacheLimitBytes = settings.get(StorageSettings.TAIL_CACHE_SIZE);
    slabBytes = Slabs.selectSlabBytes(memtableBytes, MIN_SLAB_BYTES);
    active = new Memtable(slabBytes, freeSlabs);
  }

  Memtable getActive() {
    return active;
  }

  boolean isActiveFull() {
    return active.getSizeBytes() >= memtableBytes;
  }

  int getFrozenCount() {
    return frozen.size();
  }

  /** Counts a memtable as at most full, although it may overshoot. */
  long getFrozenBytes() {
    long frozenBytes = 0;
    for (Memtable memtable : frozen) {
      frozenBytes += Math.min(memtable.getSizeBytes(), memtableBytes);
    }
    return frozenBytes;
  }

  /** Replaces the active memtable and returns it. */
  Memtable freezeActive() {
    frozen.addLast(active);

    active = new Memtable(slabBytes, freeSlabs);
    return frozen.getLast();
  }

  /**
   * Moves the oldest frozen memtable to the cache.
   *
   * @param afterReads runs a task once the reads in progress have ended
   */
  void markOldestFlushed(Executor afterReads) {
    Memtable flushed = frozen.removeFirst();

    flushed.markFlushed();
    if (flushed.getSizeBytes() > 0) {
      cached.addLast(flushed);
      cachedBytes += getCacheCost(flushed);
    }
    while (cachedBytes > cacheLimitBytes) {
      Memtable evicted = cached.removeFirst();
      cachedBytes -= getCacheCost(evicted);
      evicted.evictBuffers();
      afterReads.execute(() -> recycleSlabs(evicted));
    }
  }

  /** Charges at most the configured size, which a memtable overshoots, and at least one slab. */
  private long getCacheCost(Memtable memtable) {
    long sizeBytes = Math.max(memtable.getSizeBytes(), slabBytes);
    return sizeBytes < 2 * memtableBytes ? Math.min(sizeBytes, memtableBytes) : sizeBytes;
  }

  private void recycleSlabs(Memtable memtable) {
    memtable.recycleSlabs();
    while ((long) (freeSlabs.size() - 1) * slabBytes > 2 * memtableBytes) {
      freeSlabs.pop();
    }
  }
}

package io.gemlog.storage.memtable;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageMemory;
import io.gemlog.storage.StorageSettings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * The active memtable, those waiting for their flush, and the flushed ones that serve tail reads.
 */
public final class Memtables {
  private static final int MIN_SLAB_BYTES = 16 << 10;

  /** Records must fit beside the active memtable and those that are being flushed. */
  public static final int MIN_MEMTABLES_PER_LIMIT = 5;

  public final StorageMemory memory;
  private final long memtableBytes;
  private final long cacheLimitBytes;
  private final int slabBytes;
  private final Deque<ByteWriter> freeSlabs = new ArrayDeque<>();
  private final Deque<Memtable> frozen = new ArrayDeque<>();
  private final Deque<Memtable> cached = new ArrayDeque<>();

  private long cachedBytes;
  private Memtable active;

  public Memtables(Settings settings) {
    memory = new StorageMemory(settings, () -> isActiveFull() || !frozen.isEmpty());
    memtableBytes =
        Math.min(
            settings.get(StorageSettings.MEMTABLE_SIZE),
            Math.ceilDiv(memory.writes().getLimitBytes(), MIN_MEMTABLES_PER_LIMIT));
    cacheLimitBytes = settings.get(StorageSettings.TAIL_CACHE_SIZE);
    slabBytes = Slabs.selectSlabBytes(memtableBytes, MIN_SLAB_BYTES);
    active = new Memtable(slabBytes, freeSlabs, memory.writes());
  }

  public Memtable getActive() {
    return active;
  }

  public boolean isActiveFull() {
    return active.getChargedBytes() >= memtableBytes;
  }

  /** Returns the disk space for all unflushed changes. Their properties are written twice. */
  public long estimateFlushBytes() {
    return memory.writes().getUsedBytes()
        + active.getPropertyBytes()
        + frozen.stream().mapToLong(Memtable::getPropertyBytes).sum();
  }

  public int getFrozenCount() {
    return frozen.size();
  }

  /** Counts a memtable as at most full, although it may overshoot. */
  public long getFrozenBytes() {
    long frozenBytes = 0;
    for (Memtable memtable : frozen) {
      frozenBytes += Math.min(memtable.getSizeBytes(), memtableBytes);
    }
    return frozenBytes;
  }

  /** Returns whether the active memtable is likely to need another slab, and none is free. */
  boolean needsSlab() {
    return freeSlabs.isEmpty() && active.getSizeBytes() >= slabBytes / 2;
  }

  /** Any thread may call this. */
  ByteWriter createSlab() {
    return new ByteWriter(slabBytes);
  }

  void addFreeSlab(ByteWriter slab) {
    freeSlabs.push(slab);
  }

  /** Replaces the active memtable and returns it. */
  public Memtable freezeActive() {
    frozen.addLast(active);

    active = new Memtable(slabBytes, freeSlabs, memory.writes());
    return frozen.getLast();
  }

  /**
   * Moves the oldest frozen memtable to the cache.
   *
   * @param afterReads runs a task once the reads in progress have ended
   */
  public void markOldestFlushed(Executor afterReads) {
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

  private long getCacheCost(Memtable memtable) {
    return Math.max(memtable.getSizeBytes(), slabBytes);
  }

  private void recycleSlabs(Memtable memtable) {
    memtable.recycleSlabs();
    while ((long) (freeSlabs.size() - 1) * slabBytes > memtableBytes) {
      freeSlabs.pop();
    }
  }
}

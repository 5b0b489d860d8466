package io.gemlog.storage.memtable;

import io.gemlog.storage.io.Workers;

/**
 * Allocates the next slab of the {@link Memtables} on a worker, since the first touch of its pages
 * takes about 8 ms on a VM. Owned by the loop.
 */
public final class SlabAllocator {
  private final Memtables memtables;
  private final Workers workers;
  private boolean allocating;

  public SlabAllocator(Memtables memtables, Workers workers) {
    this.memtables = memtables;
    this.workers = workers;
  }

  public void startDueAllocation() {
    if (!allocating && memtables.needsSlab() && !workers.isStopping()) {
      allocating = true;
      workers.submitTask(
          workers.maintenance,
          "allocating a slab",
          memtables::createSlab,
          slab -> {
            allocating = false;
            memtables.addFreeSlab(slab);
          });
    }
  }
}

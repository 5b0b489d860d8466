package io.gemlog.storage;

/**
 * Frees the space of trimmed entries and dropped shards, even on an otherwise idle server: one
 * interval checkpoints the resets and drops, and the next compacts. Owned by the loop.
 */
final class Reclaimer {
  private final Memtables memtables;
  private final Store store;
  private final GroupCommit groupCommit;
  private final Compactor compactor;
  private boolean shardDropped;
  private long searchedPosition = -1;

  Reclaimer(Memtables memtables, Store store, GroupCommit groupCommit, Compactor compactor) {
    this.memtables = memtables;
    this.store = store;
    this.groupCommit = groupCommit;
    this.compactor = compactor;
  }

  void markShardDropped() {
    shardDropped = true;
  }

  void reclaimSpace() {
    if (shardDropped || memtables.getActive().hasReset()) {
      shardDropped = false;
      groupCommit.requestCheckpoint();
    }
    long position = store.getCheckpoint().image().disk().logPosition();
    if (position > searchedPosition) {
      searchedPosition = position;
      compactor.requestReclaim();
    } else {
      compactor.startDueWork();
    }
  }
}

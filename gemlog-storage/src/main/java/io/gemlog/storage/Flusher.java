package io.gemlog.storage;

import java.util.List;

/** Turns the state in memory into a checkpoint, and frees what that covers. Owned by the loop. */
record Flusher(
    ServerState state,
    Memtables memtables,
    Store store,
    WalSegments segments,
    Compactor compactor,
    long blockBytes) {

  /**
   * Captures the state, which must be exactly that of the write-ahead log at {@code logPosition}.
   *
   * @return the task that starts the flush, to be run once that position is durable
   */
  Runnable freezeState(long logPosition, long walNonce, Runnable onFlushed) {
    Memtable memtable = memtables.freezeActive();
    ServerImage image =
        state.takeImage(logPosition, walNonce, List.copyOf(store.damage.getRepairedChunks()));
    return () ->
        store.updateCheckpoint(
            checkpoint -> {
              if (memtable.getSizeBytes() > 0) {
                store.directory.checkSpace(memtable.getSizeBytes());
              }
              BackgroundPacer pacer = store.workers.pacer;
              RunWriter.Options options =
                  new RunWriter.Options(
                      blockBytes, writtenBytes -> pacer.paceFlush(logPosition, writtenBytes));
              return pacer.runFlush(
                  () -> checkpoint.flushMemtable(store.directory, memtable, image, options));
            },
            () -> {
              memtables.markOldestFlushed(store.reads::runAfterReads);
              segments.releaseThrough(logPosition);
              compactor.startDueWork();
              onFlushed.run();
            });
  }
}

package io.gemlog.storage.checkpoint;

import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.memtable.Memtables;
import io.gemlog.storage.run.RunWriter;
import io.gemlog.storage.state.ServerState;
import java.io.IOException;

/**
 * Flushes memtables during a replay, so that a write-ahead log of any length fits in memory. It
 * saves no checkpoint: after an interruption, the next start deletes its files and replays again.
 */
final class ReplayFlusher {
  private final DataDirectory directory;
  private final RunWriter.Options options;
  private final ServerState state;
  private final Memtables memtables;
  private Checkpoint checkpoint;

  ReplayFlusher(
      DataDirectory directory,
      RunWriter.Options options,
      ServerState state,
      Memtables memtables,
      Checkpoint checkpoint) {
    this.directory = directory;
    this.options = options;
    this.state = state;
    this.memtables = memtables;
    this.checkpoint = checkpoint;
  }

  void flushIfFull() throws IOException {
    if (memtables.isActiveFull()) {
      checkpoint = flushMemtable(/* logPosition= */ 0, /* walNonce= */ 0).withoutContents();
    }
  }

  /** Returns the unsaved checkpoint of the current state, with the files of all flushes so far. */
  Checkpoint flushMemtable(long logPosition, long walNonce) throws IOException {
    ServerImage image =
        state
            .captureImage(logPosition, walNonce, checkpoint.image().repairedChunks())
            .finishImage();
    checkpoint =
        checkpoint.flushMemtable(directory, memtables.freezeActive(), image, options, _ -> {});
    memtables.markOldestFlushed(Runnable::run);
    return checkpoint;
  }
}

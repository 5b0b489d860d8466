package io.gemlog.storage.checkpoint;

import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import io.gemlog.storage.ChunkId;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.memtable.Memtable;
import io.gemlog.storage.memtable.Memtables;
import io.gemlog.storage.merge.Compactor;
import io.gemlog.storage.run.RunWriter;
import io.gemlog.storage.state.ServerState;
import io.gemlog.storage.wal.WalSegments;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Turns the state in memory into a checkpoint, and frees what that covers. Owned by the loop. */
public final class Flusher {
  private record FrozenState(Memtable memtable, ImageCapture capture, Runnable onFlushed) {}

  private final EventLoop loop;
  private final ServerState state;
  private final Memtables memtables;
  private final Store store;
  private final WalSegments segments;
  private final Compactor compactor;
  private final long blockBytes;

  /** The states whose log is durable, and whose sessions are being encoded. */
  private final Deque<FrozenState> durableStates = new ArrayDeque<>();

  public Flusher(
      NodeContext context,
      ServerState state,
      Memtables memtables,
      Store store,
      WalSegments segments,
      Compactor compactor) {
    loop = context.loop();
    this.state = state;
    this.memtables = memtables;
    this.store = store;
    this.segments = segments;
    this.compactor = compactor;
    blockBytes = context.settings().get(StorageSettings.BLOCK_SIZE);
  }

  /**
   * Captures the state, which must be exactly that of the write-ahead log at {@code logPosition}.
   *
   * @return the task that starts the flush, to be run once that position is durable
   */
  public Runnable freezeState(long logPosition, long walNonce, Runnable onFlushed) {
    List<ChunkId> repairedChunks = List.copyOf(store.damage.getRepairedChunks());
    Runnable repairIndexes = compactor.indexes.captureDamagedIndexes(state);
    FrozenState frozen =
        new FrozenState(
            memtables.freezeActive(),
            state.captureImage(logPosition, walNonce, repairedChunks),
            () -> {
              repairIndexes.run();
              onFlushed.run();
            });
    return () -> {
      durableStates.addLast(frozen);
      if (durableStates.size() == 1) {
        encodeSlice();
      }
    };
  }

  /** A storage that is closing leaves the changes to the replay of its log. */
  private void encodeSlice() {
    if (store.workers.isStopping()) {
      return;
    }
    if (durableStates.getFirst().capture.encodeSlice()) {
      FrozenState frozen = durableStates.removeFirst();
      startFlush(frozen.memtable, frozen.capture.finishImage(), frozen.onFlushed);
    }
    if (!durableStates.isEmpty()) {
      loop.schedule(0, this::encodeSlice);
    }
  }

  private void startFlush(Memtable memtable, ServerImage image, Runnable onFlushed) {
    long logPosition = image.disk().logPosition();
    RunWriter.Options options =
        new RunWriter.Options(
            blockBytes, writtenBytes -> store.workers.pacer.paceFlush(logPosition, writtenBytes));
    store.flushMemtable(
        memtable,
        image,
        options,
        () -> {
          memtables.markOldestFlushed(store.reads::runAfterReads);
          segments.releaseThrough(logPosition);
          compactor.startDueWork();
          onFlushed.run();
        });
  }
}

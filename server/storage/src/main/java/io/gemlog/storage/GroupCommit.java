package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import io.gemlog.storage.checkpoint.Flusher;
import io.gemlog.storage.memtable.Memtables;
import io.gemlog.storage.memtable.SlabAllocator;
import io.gemlog.storage.merge.SpaceMonitor;
import io.gemlog.storage.state.ApplyQueue;
import io.gemlog.storage.state.ViewFrames;
import io.gemlog.storage.wal.BatchHeader;
import io.gemlog.storage.wal.WalBatch;
import io.gemlog.storage.wal.WalEntryType;
import io.gemlog.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Decides when the write-ahead log submits a batch and when a checkpoint follows it, and reports
 * what has become durable. Owned by the loop.
 */
public final class GroupCommit {
  /** With this many memtable sizes waiting for their flush, the storage is overloaded. */
  private static final int OVERLOAD_FROZEN_SIZES = 2;

  /** With this many memtables waiting, no batch is submitted until a flush ends. */
  private static final int MAX_FROZEN_COUNT = 4;

  /** A checkpoint is due after this many memtable sizes of log, even if nothing commits. */
  private static final int CHECKPOINT_LOG_FACTOR = 2;

  /**
   * Below peak load, a checkpoint is due once both of these have passed, which shortens a replay.
   */
  private static final long REPLAY_TARGET_BYTES = 64 << 20;

  private static final long REPLAY_TARGET_NANOS = TimeUnit.SECONDS.toNanos(15);

  final ApplyQueue applyQueue;
  private final EventLoop loop;
  private final WriteAheadLog wal;
  private final Flusher flusher;
  private final Memtables memtables;
  private final SpaceMonitor space;
  private final long memtableBytes;
  private final IntConsumer onShardDurable;
  private final DeferredTask submitTask;

  /** The shards with an entry in the open batch, or with a commit point that is not yet logged. */
  private List<DiskShard> changedShards = new ArrayList<>();

  private List<Runnable> syncCallbacks = new ArrayList<>();
  private boolean syncRequested;
  private boolean hasUnsubmittedBranchId;
  private boolean checkpointRequested;
  private long checkpointPosition;
  private long checkpointNanos;
  private boolean closed;

  GroupCommit(
      NodeContext context,
      WriteAheadLog wal,
      Flusher flusher,
      Memtables memtables,
      SlabAllocator slabAllocator,
      SpaceMonitor space,
      IntConsumer onShardDurable) {
    this.wal = wal;
    this.flusher = flusher;
    this.memtables = memtables;
    this.space = space;
    this.onShardDurable = onShardDurable;
    memtableBytes = context.settings().get(StorageSettings.MEMTABLE_SIZE);
    applyQueue =
        new ApplyQueue(
            context.loop(),
            () -> {
              checkMemtableSize();
              slabAllocator.startDueAllocation();
            });
    submitTask = new DeferredTask(context.loop(), this::submitBatch);
    checkpointPosition = wal.getDurablePosition();
    loop = context.loop();
    checkpointNanos = loop.getNanoTime();
  }

  /** Starts an entry that is synced as soon as possible, and returns the writer for its fields. */
  ByteWriter beginEntry(WalEntryType type) {
    requestSync();
    return wal.beginEntry(type);
  }

  WalBatch getOpenBatch() {
    return wal.getOpenBatch();
  }

  /** Adds a commit point, which waits for a sync that something else requests. */
  void logCommit(int shard, long sequence) {
    wal.beginEntry(WalEntryType.COMMIT).writeVarLong(shard).writeVarLong(sequence);
  }

  /** Adds a branch id, which also waits for a sync that something else requests. */
  void logBranchId(int shard, long branchId) {
    wal.beginEntry(WalEntryType.BRANCH).writeVarLong(shard).writeVarLong(branchId);
    hasUnsubmittedBranchId = true;
  }

  /** Adds a frame of the view, which waits too. */
  void logViewFrame(byte[] frame, boolean replacesAll) {
    wal.beginEntry(WalEntryType.VIEW_FRAME);
    getOpenBatch()
        .addValue(
            frame,
            frame.length,
            (value, writer) -> ViewFrames.writeEntry(value, replacesAll, writer));
  }

  void addChangedShard(DiskShard shard) {
    changedShards.add(shard);
  }

  void sync(Runnable callback) {
    requestSync();
    syncCallbacks.add(callback);
  }

  void syncCommitPoints() {
    if (!changedShards.isEmpty()
        || hasUnsubmittedBranchId
        || getOpenBatch().getPayloadBytes() > BatchHeader.PAGE_BYTES) {
      requestSync();
    }
  }

  /** Runs {@code callback} after the last sync. */
  void close(Runnable callback) {
    sync(callback);
    closed = true;
    wal.markClosing();
    submitTask.request();
  }

  public void requestCheckpoint() {
    if (!closed) {
      checkpointRequested = true;
      requestSync();
    }
  }

  /** Starts a requested checkpoint that has waited for disk space. */
  public void resumeCheckpoint() {
    if (checkpointRequested && hasRoomForFlush()) {
      requestCheckpoint();
    }
  }

  public boolean hasRoomForFlush() {
    return space.hasRoomFor(memtables.estimateFlushBytes());
  }

  void checkMemtableSize() {
    if (memtables.isActiveFull()) {
      requestCheckpoint();
    }
  }

  boolean isOverloaded() {
    return memtables.getFrozenBytes() >= OVERLOAD_FROZEN_SIZES * memtableBytes
        || memtables.getFrozenCount() >= MAX_FROZEN_COUNT - 1
        || getOpenBatch().getPayloadBytes() > memtableBytes + BatchHeader.PAGE_BYTES;
  }

  private void requestSync() {
    if (closed) {
      throw new IllegalStateException("the storage is closed");
    }
    if (!syncRequested) {
      syncRequested = true;
      submitTask.request();
    }
  }

  private void submitBatch() {
    // The last batch freezes no memtable, and must not wait for a flush that lacks disk space.
    boolean awaitsFlush = !closed && memtables.getFrozenCount() >= MAX_FROZEN_COUNT;
    if (!syncRequested || wal.isWriting() || awaitsFlush) {
      return;
    }
    syncRequested = false;
    hasUnsubmittedBranchId = false;
    List<DiskShard> shards = changedShards;
    List<Runnable> callbacks = syncCallbacks;
    changedShards = new ArrayList<>(shards.size());
    syncCallbacks = new ArrayList<>();
    shards.forEach(DiskShard::submitChanges);
    wal.writeBatch(() -> completeBatch(shards, callbacks));

    if (!closed && (checkpointRequested || isCheckpointDue()) && hasRoomForFlush()) {
      applyQueue.applyRecords();
      checkpointRequested = false;
      checkpointPosition = wal.getSubmittedPosition();
      checkpointNanos = loop.getNanoTime();
      callbacks.addFirst(flusher.freezeState(checkpointPosition, wal.nonce, submitTask::request));
    }
  }

  private boolean isCheckpointDue() {
    long logBytes = wal.getSubmittedPosition() - checkpointPosition;
    return logBytes >= CHECKPOINT_LOG_FACTOR * memtableBytes
        || (logBytes >= REPLAY_TARGET_BYTES
            && loop.getNanoTime() - checkpointNanos >= REPLAY_TARGET_NANOS);
  }

  private void completeBatch(List<DiskShard> shards, List<Runnable> callbacks) {
    // All sequences rise before any listener runs, since a listener may use any shard.
    shards.removeIf(shard -> !shard.markSubmittedChangesDurable());
    submitBatch();
    for (DiskShard shard : shards) {
      if (!shard.isDropped()) {
        onShardDurable.accept(shard.getShard());
      }
    }
    callbacks.forEach(Runnable::run);
  }
}

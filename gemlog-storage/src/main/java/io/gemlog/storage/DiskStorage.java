package io.gemlog.storage;

import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.Settings;
import java.io.IOException;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** {@link Storage} on a {@link Disk}. The design and the formats are in docs/storage.md. */
public final class DiskStorage implements Storage {
  private final DataDirectory directory;
  private final Workers workers;
  private final ServerState state;
  private final DiskState recoveredState;
  private final Store store;
  private final WriteAheadLog wal;
  private final GroupCommit groupCommit;
  private final QueryExecutor queries;
  private final EntryReader entryReader;
  private final PageReader pageReader;
  private final Reclaimer reclaimer;
  private final Int2ObjectHashMap<DiskShard> shards = new Int2ObjectHashMap<>();
  private @Nullable Listener listener;
  private boolean incarnationWritten;

  /**
   * Recovers the data directory, or formats it if it is empty. It runs on the event loop and blocks
   * it.
   *
   * @throws IOException if the disk fails, or belongs to another cluster, server or format version
   */
  public static Storage open(NodeContext context) throws IOException {
    Settings settings = context.settings();
    StorageSettings.ALL.forEach(settings::get);
    DataDirectory directory =
        new DataDirectory(context.disk(), settings.get(StorageSettings.DISK_RESERVE));
    try {
      Recovery recovery = Recovery.recoverOrFormat(directory, settings, context.loop().getRandom());
      return new DiskStorage(context, directory, recovery);
    } catch (IOException e) {
      directory.closeFiles();
      throw e;
    }
  }

  private DiskStorage(NodeContext context, DataDirectory directory, Recovery recovery) {
    Settings settings = context.settings();
    ServerImage image = recovery.checkpoint().image();
    Memtables memtables = recovery.memtables();
    this.directory = directory;
    workers = new Workers(context);
    state = recovery.state();
    recoveredState = image.disk();
    DamageTracker damage = new DamageTracker(image.repairedChunks(), this::reportDamagedReplica);
    store = new Store(directory, workers, damage, recovery.checkpoint());
    queries = new QueryExecutor(store);
    entryReader = new EntryReader(context.loop(), settings, queries);
    pageReader = new PageReader(context.loop(), store, queries);
    WalSegments segments = new WalSegments(directory, workers, settings, recovery.segments());
    wal = new WriteAheadLog(context.loop(), workers, segments, image);
    Compactor compactor = new Compactor(store, settings);
    long blockBytes = settings.get(StorageSettings.BLOCK_SIZE);
    Flusher flusher = new Flusher(state, memtables, store, segments, compactor, blockBytes);
    groupCommit = new GroupCommit(context, wal, flusher, memtables, this::reportDurableShard);
    reclaimer = new Reclaimer(memtables, store, groupCommit, compactor);
    context
        .loop()
        .scheduleRepeatedly(
            settings.get(StorageSettings.RECLAIM_INTERVAL), reclaimer::reclaimSpace);
    new Scrubber(context.loop(), store, settings).scheduleFirstPass();
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public DiskState getRecoveredState() {
    return recoveredState;
  }

  @Override
  public void writeIncarnation(long incarnation) {
    groupCommit.beginEntry(WalEntryType.INCARNATION).writeVarLong(incarnation);
    state.beginIncarnation(incarnation);
    incarnationWritten = true;
  }

  @Override
  public ShardStorage openShard(int shard) {
    DiskShard storage = shards.get(shard);
    if (storage == null) {
      storage =
          new DiskShard(
              state.openShard(shard), groupCommit, queries, entryReader, pageReader, store.damage);
      shards.put(shard, storage);
    }
    return storage;
  }

  @Override
  public List<Integer> getShards() {
    return state.getShards();
  }

  @Override
  public void dropShard(int shard) {
    groupCommit.beginEntry(WalEntryType.DROP_SHARD).writeVarLong(shard);
    state.dropShard(shard);
    shards.remove(shard);
    reclaimer.markShardDropped();
  }

  @Override
  public void sync(Runnable callback) {
    groupCommit.sync(callback);
  }

  @Override
  public long getDurableLogPosition() {
    return wal.getDurablePosition();
  }

  @Override
  public long getStallNanos() {
    return wal.getStallNanos();
  }

  @Override
  public long getSyncLatencyNanos() {
    return wal.getSyncLatencyNanos();
  }

  @Override
  public boolean isOverloaded() {
    return groupCommit.isOverloaded();
  }

  @Override
  public void close(Runnable onClosed) {
    // The mark describes the incarnation on the disk, which may be an earlier one that crashed.
    if (incarnationWritten) {
      groupCommit.beginEntry(WalEntryType.CLEAN_SHUTDOWN);
    }
    groupCommit.close(
        () ->
            workers.stop(
                () ->
                    workers.submitAction(
                        workers.flush, "closing files", directory::closeFiles, onClosed)));
  }

  private void reportDurableShard(int shard) {
    if (listener != null) {
      listener.onShardDurable(shard);
    }
  }

  private void reportDamagedReplica(long replicaId) {
    for (int shard : state.getShards()) {
      if (listener != null && state.openShard(shard).logs.replicaId == replicaId) {
        listener.onShardDamaged(shard);
        return;
      }
    }
  }
}

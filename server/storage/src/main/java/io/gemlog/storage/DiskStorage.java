package io.gemlog.storage;

import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.IndexSpace;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.checkpoint.Flusher;
import io.gemlog.storage.checkpoint.Recovery;
import io.gemlog.storage.checkpoint.ServerImage;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.index.IndexPurger;
import io.gemlog.storage.index.NameEvictor;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Workers;
import io.gemlog.storage.memtable.Memtables;
import io.gemlog.storage.memtable.SlabAllocator;
import io.gemlog.storage.merge.Compactor;
import io.gemlog.storage.merge.Eraser;
import io.gemlog.storage.merge.Reclaimer;
import io.gemlog.storage.merge.SpaceMonitor;
import io.gemlog.storage.property.PropertyCache;
import io.gemlog.storage.property.PropertyLoader;
import io.gemlog.storage.read.EntryReader;
import io.gemlog.storage.read.NameCache;
import io.gemlog.storage.read.PageReader;
import io.gemlog.storage.read.QueryExecutor;
import io.gemlog.storage.scrub.DamageTracker;
import io.gemlog.storage.scrub.MetadataScrubber;
import io.gemlog.storage.scrub.ReadFailureMonitor;
import io.gemlog.storage.scrub.Scrubber;
import io.gemlog.storage.state.ServerState;
import io.gemlog.storage.state.ShardLogs;
import io.gemlog.storage.wal.SplitEntry;
import io.gemlog.storage.wal.StopPosition;
import io.gemlog.storage.wal.WalEntryType;
import io.gemlog.storage.wal.WalMarker;
import io.gemlog.storage.wal.WalSegments;
import io.gemlog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** {@link Storage} on a {@link Disk}. The design and the formats are in docs/storage.md. */
public final class DiskStorage implements Storage {
  private final DataDirectory directory;
  private final Workers workers;
  private final ServerState state;
  private final DiskState recoveredState;
  private final long firstCompleteIncarnation;
  private final WalMarker marker;
  private final Store store;
  private final StorageMemory memory;
  private final WriteAheadLog wal;
  private final GroupCommit groupCommit;
  private final QueryExecutor queries;
  private final EntryReader entryReader;
  private final PageReader pageReader;
  private final NameCache nameCache;
  private final PropertyLoader propertyLoader;
  private final SpaceMonitor space;
  private final Reclaimer reclaimer;
  private final Eraser eraser;
  private final ReadFailureMonitor readFailures;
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
        new DataDirectory(context.disk(), SpaceMonitor.getMinFreeBytes(settings));
    try {
      WalMarker marker = new WalMarker(context.disk().openBootMarker());
      Recovery recovery =
          Recovery.recoverOrFormat(directory, marker, settings, context.loop().getRandom());
      return new DiskStorage(context, directory, marker, recovery);
    } catch (IOException e) {
      directory.closeFiles();
      throw e;
    }
  }

  public static boolean isFormatted(Path directory) {
    return Files.exists(directory.resolve(DataDirectory.IDENTITY));
  }

  private DiskStorage(
      NodeContext context, DataDirectory directory, WalMarker marker, Recovery recovery)
      throws IOException {
    Settings settings = context.settings();
    ServerImage image = recovery.checkpoint().image();
    Memtables memtables = recovery.memtables();
    this.directory = directory;
    workers = new Workers(context);
    state = recovery.state();
    state.logMemory.markRecovered();
    memory = memtables.memory;
    recoveredState = image.disk();
    this.marker = marker;
    firstCompleteIncarnation = marker.getFirstCompleteIncarnation();
    DamageTracker damage = new DamageTracker(image.repairedChunks(), this::reportDamagedReplica);
    store = new Store(directory, workers, damage, recovery.checkpoint());
    readFailures = new ReadFailureMonitor(context.loop(), store);
    store.setDamageListener(readFailures::recordDamage);
    state.logMemory.setReadFailureListener(readFailures::recordUnreadableNames);
    queries = new QueryExecutor(store, state.logMemory);
    entryReader = new EntryReader(context.loop(), settings, queries);
    nameCache = new NameCache(context.loop(), settings.get(StorageSettings.READ_CACHE_SIZE));
    pageReader = new PageReader(context.loop(), settings, store, queries);
    space = new SpaceMonitor(store, memtables, context.spaceLedger(), settings);
    WalSegments segments =
        new WalSegments(directory, workers, space, settings, recovery.segments());
    wal = new WriteAheadLog(context.loop(), workers, segments, marker, image);
    Compactor compactor =
        new Compactor(
            store,
            space,
            new IndexPurger(context.loop(), state),
            new NameEvictor(context.loop(), state),
            settings);
    Flusher flusher = new Flusher(context, state, memtables, store, segments, compactor);
    groupCommit =
        new GroupCommit(
            context,
            wal,
            flusher,
            memtables,
            new SlabAllocator(memtables, workers),
            space,
            this::reportDurableShard);
    PropertyCache propertyCache = state.logMemory.properties();
    propertyLoader =
        new PropertyLoader(
            queries,
            workers.properties,
            groupCommit.applyQueue,
            propertyCache,
            compactor.properties);
    context
        .loop()
        .scheduleRepeatedly(PropertyCache.GENERATION_NANOS, propertyCache::dropOlderGeneration);
    reclaimer = new Reclaimer(memtables, store, space, state.logMemory, groupCommit, compactor);
    reclaimer.scheduleIntervals(context.loop(), settings.get(StorageSettings.RECLAIM_INTERVAL));
    eraser = new Eraser(context.loop(), store, segments, groupCommit, compactor);
    eraser.schedulePasses(settings.get(StorageSettings.ERASURE_TIME));
    MetadataScrubber metadata =
        new MetadataScrubber(store, state.identity, compactor, segments, groupCommit);
    new Scrubber(context.loop(), store, metadata, compactor.properties, settings)
        .scheduleFirstPass();
    compactor.properties.startDueMerge();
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
  public long getFirstCompleteIncarnation() {
    return firstCompleteIncarnation;
  }

  @Override
  public boolean isOtherCopy() {
    return marker.isOtherCopy();
  }

  @Override
  public void writeIncarnation(long incarnation) {
    marker.markRegistered();
    groupCommit.beginEntry(WalEntryType.INCARNATION).writeVarLong(incarnation);
    state.beginIncarnation(incarnation);
    incarnationWritten = true;
  }

  @Override
  public void writeBranchId(int shard, long branchId) {
    if (branchId != getBranchId(shard)) {
      groupCommit.logBranchId(shard, branchId);
      state.branches.setBranchId(shard, branchId);
    }
  }

  @Override
  public long getBranchId(int shard) {
    return state.branches.getBranchId(shard);
  }

  @Override
  public void writeViewFrame(byte[] frame, boolean replacesAll) {
    groupCommit.logViewFrame(frame, replacesAll);
    state.viewFrames.addFrame(frame, replacesAll);
  }

  @Override
  public List<byte[]> getViewFrames() {
    return state.viewFrames.getFrames();
  }

  @Override
  public ShardStorage openShard(int shard) {
    return openDiskShard(shard);
  }

  private DiskShard openDiskShard(int shard) {
    DiskShard storage = shards.get(shard);
    if (storage == null) {
      storage =
          new DiskShard(
              state.openShard(shard),
              groupCommit,
              queries,
              entryReader,
              pageReader,
              nameCache,
              propertyLoader,
              store.damage);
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
    ShardLogs logs = state.hasShard(shard) ? state.openShard(shard).logs : null;
    state.dropShard(shard);
    shards.remove(shard);
    if (logs != null) {
      nameCache.removeReplica(logs);
      retireChunks(logs);
    }
    reclaimer.markShardDropped();
    if (!state.hasShards()) {
      // A drained server is likely to be switched off before its next scheduled pass.
      eraser.requestPass();
    }
  }

  @Override
  public ShardMap getShardMap() {
    return state.getShardMap();
  }

  @Override
  public List<Integer> applyShardMap(ShardMap map, IntPredicate needsReplica) {
    ShardMap previous = getShardMap();
    if (map.equals(previous) || !(map.hasSplits() || previous.hasSplits())) {
      return List.of();
    }
    int keptCount = Math.max(map.countCommonShards(previous), map.getInitialCount());
    List<Integer> children =
        IntStream.range(keptCount, map.getShardCount())
            .filter(child -> state.hasShard(map.getAncestor(child, keptCount)))
            .filter(needsReplica)
            .boxed()
            .toList();
    groupCommit.applyQueue.applyRecords();
    for (int parent : map.listParents(keptCount)) {
      if (state.hasShard(parent)) {
        // A replay must copy the same commit point, and apply the same commits to the whole range.
        openDiskShard(parent).logCommit();
        nameCache.removeReplica(state.openShard(parent).logs);
      }
    }
    SplitEntry entry = new SplitEntry(keptCount, map.listParents(keptCount), children);
    entry.writeTo(groupCommit.beginEntry(WalEntryType.SPLIT));
    state.applySplits(entry);
    for (int child : children) {
      openDiskShard(child).inheritProgress(openDiskShard(map.getAncestor(child, keptCount)));
    }
    if (!store.damage.isEmpty()) {
      state.getShards().forEach(shard -> retireChunks(state.openShard(shard).logs));
    }
    return children;
  }

  private void retireChunks(ShardLogs logs) {
    if (store.damage.retireChunks(logs)) {
      groupCommit.requestCheckpoint();
    }
  }

  @Override
  public void swapLogs(int shard, int otherShard) {
    groupCommit.beginEntry(WalEntryType.SWAP_LOGS).writeVarLong(shard).writeVarLong(otherShard);
    state.openShard(shard).swapLogs(state.openShard(otherShard));
  }

  @Override
  public void sync(Runnable callback) {
    groupCommit.sync(callback);
  }

  @Override
  public void syncCommitPoints() {
    groupCommit.syncCommitPoints();
  }

  @Override
  public long getDurableLogPosition() {
    return wal.getDurablePosition();
  }

  @Override
  public long getStallNanos() {
    // No delete frees inodes or quota for certain, so such a server leaves like a stalled one.
    long spaceWaitNanos = space.getSpace().isFull() ? 0 : store.getSpaceWaitNanos();
    return Math.max(spaceWaitNanos, Math.max(wal.getStallNanos(), store.workers.getStallNanos()));
  }

  @Override
  public long getSyncLatencyNanos() {
    return wal.getSyncLatencyNanos();
  }

  @Override
  public boolean hasFailingReads() {
    return readFailures.isFailing();
  }

  @Override
  public MemoryAccount getIndexMemory() {
    return state.logMemory.index();
  }

  @Override
  public IndexSpace getIndexSpace() {
    return state.logMemory.getIndexSpace();
  }

  @Override
  public StorageMemory getMemory() {
    return memory;
  }

  @Override
  public boolean isOverloaded() {
    return groupCommit.isOverloaded();
  }

  @Override
  public DiskSpace getDiskSpace() {
    // Without inodes or quota, a disk refuses writes and still reports free bytes.
    boolean refusesWrites = store.getSpaceWaitNanos() > 0 || wal.getSpaceWaitNanos() > 0;
    return refusesWrites && !space.getSpace().isFull() ? DiskSpace.FULL : space.getSpace();
  }

  @Override
  public long getDiskHeadroomBytes() {
    return getDiskSpace().isFull() ? 0 : space.getHeadroomBytes();
  }

  @Override
  public long requestErasure() {
    return eraser.requestPass();
  }

  @Override
  public ErasureStatus getErasureStatus() {
    return eraser.getStatus();
  }

  @Override
  public void close(Runnable onClosed) {
    // The mark describes the incarnation on the disk, which may be an earlier one that crashed.
    if (incarnationWritten) {
      groupCommit.beginEntry(WalEntryType.CLEAN_SHUTDOWN);
    }
    // This excludes the last batch, whose loss counts as a torn write.
    long stopPosition = wal.getDurablePosition();
    Workers.IoAction closeFiles =
        () -> {
          StopPosition.savePosition(directory, wal.nonce, stopPosition);
          directory.closeFiles();
        };
    groupCommit.close(
        () ->
            workers.stop(
                () -> workers.submitAction(workers.flush, "closing files", closeFiles, onClosed)));
  }

  private void reportDurableShard(int shard) {
    if (listener != null) {
      listener.onShardDurable(shard);
    }
  }

  private void reportDamagedReplica(long replicaId) {
    for (int shard : state.getShards()) {
      ShardLogs logs = state.openShard(shard).logs;
      if (logs.replicaId == replicaId) {
        retireChunks(logs);
        if (listener != null && !store.damage.getUnrepairedChunks(logs).isEmpty()) {
          listener.onShardDamaged(shard);
        }
      }
    }
  }
}

package io.gemlog.storage.state;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.storage.ChunkId;
import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.checkpoint.Identity;
import io.gemlog.storage.checkpoint.ImageCapture;
import io.gemlog.storage.checkpoint.ServerImage;
import io.gemlog.storage.checkpoint.ShardImage;
import io.gemlog.storage.index.DeletedNames;
import io.gemlog.storage.index.IndexCompactor;
import io.gemlog.storage.index.IndexFile;
import io.gemlog.storage.index.LogIndex;
import io.gemlog.storage.memtable.Memtables;
import io.gemlog.storage.wal.SplitEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The state that the write-ahead log changes. Owned by the loop. */
public final class ServerState {
  public final LogMemory logMemory;
  public final Identity identity;
  public final BranchTable branches;
  public final ViewFrames viewFrames;
  private final Memtables memtables;
  private final SortedMap<Integer, ShardState> shards = new TreeMap<>();
  private ShardMap shardMap;
  private long lastReplicaId;
  private long incarnation;
  private boolean cleanShutdown;
  private boolean damaged;

  /** Loads the state as of {@code checkpoint}. */
  public ServerState(
      Identity identity, Checkpoint checkpoint, Memtables memtables, LogMemory logMemory)
      throws IOException {
    this.identity = identity;
    this.memtables = memtables;
    this.logMemory = logMemory;
    ServerImage image = checkpoint.image();
    branches = new BranchTable(image.branches());
    viewFrames = new ViewFrames(image.viewFrames());
    lastReplicaId = image.lastReplicaId();
    incarnation = image.disk().incarnation();
    cleanShutdown = image.disk().cleanShutdown();
    damaged = image.disk().damaged();
    shardMap = image.shardMap();
    Map<Long, ShardLogs> logsByReplicaId = new HashMap<>();
    for (ShardImage shard : image.shards()) {
      ShardLogs sibling = logsByReplicaId.get(shard.replicaId());
      ShardState loaded =
          sibling == null
              ? loadShard(shard, checkpoint.indexFiles())
              : new ShardState(shard, new ShardLogs(sibling, getRange(shard.shard())), memtables);
      logsByReplicaId.put(shard.replicaId(), loaded.logs);
      shards.put(shard.shard(), loaded);
    }
  }

  private ShardState loadShard(ShardImage image, List<IndexFile> files) throws IOException {
    ShardState shard = createShard(image, IndexFile.loadIndex(files, image.replicaId()));
    DeletedNames deletedNames = IndexFile.findDeletedNames(files, image.replicaId());
    if (deletedNames != null) {
      // A page without an intact copy would otherwise stop every later process too.
      deletedNames.verifyPages();
      shard.logs.setDeletedNames(deletedNames);
    }
    return shard;
  }

  /** Returns the logs of one shard for each replica id. */
  public List<ShardLogs> listLogsOfEachReplicaId() {
    return shards.values().stream()
        .map(shard -> shard.logs)
        .filter(logs -> logs.equals(logs.getOwners().getFirst()))
        .toList();
  }

  /** Must precede the replacement of the {@link DeletedNames} of {@code replicaIds}. */
  public void pinUncommittedStates(Set<Long> replicaIds) {
    for (ShardState shard : shards.values()) {
      if (replicaIds.contains(shard.logs.replicaId)) {
        shard.pinUncommittedStates();
      }
    }
  }

  public ShardMap getShardMap() {
    return shardMap;
  }

  public boolean hasShard(int shard) {
    return shards.containsKey(shard);
  }

  /** Returns the logs of any shard that has {@code replicaId}, or null. */
  public @Nullable ShardLogs findLogs(long replicaId) {
    return shards.values().stream()
        .map(shard -> shard.logs)
        .filter(logs -> logs.replicaId == replicaId)
        .findFirst()
        .orElse(null);
  }

  /** Narrows the replicas of the split shards, and adds those of their children. */
  public void applySplits(SplitEntry entry) {
    shardMap = shardMap.replaceSplits(entry.keptCount(), entry.parents());
    shards.forEach((shard, replica) -> replica.logs.setRange(getRange(shard)));
    for (int child : entry.keptChildren()) {
      ShardState ancestor = openShard(shardMap.getAncestor(child, entry.keptCount()));
      shards.put(child, ancestor.createChild(child, getRange(child)));
    }
  }

  private HashRange getRange(int shard) {
    return ServerImage.getRange(shardMap, shard);
  }

  public List<Integer> getShards() {
    return List.copyOf(shards.keySet());
  }

  public boolean hasShards() {
    return !shards.isEmpty();
  }

  public ShardState openShard(int shard) {
    return shards.computeIfAbsent(
        shard, _ -> createShard(ShardImage.createEmpty(shard, ++lastReplicaId), new LogIndex()));
  }

  public void dropShard(int shard) {
    ShardState dropped = shards.remove(shard);
    if (dropped != null) {
      dropped.markDropped();
    }
  }

  public void beginIncarnation(long newIncarnation) {
    incarnation = newIncarnation;
    cleanShutdown = false;
    damaged = false;
  }

  public void markCleanShutdown() {
    cleanShutdown = true;
  }

  public boolean isCleanShutdown() {
    return cleanShutdown;
  }

  public void markDamaged() {
    damaged = true;
    cleanShutdown = false;
  }

  public ImageCapture captureImage(long logPosition, long walNonce, List<ChunkId> repairedChunks) {
    ServerImage image =
        new ServerImage(
            new DiskState(identity.diskId(), incarnation, logPosition, cleanShutdown, damaged),
            walNonce,
            lastReplicaId,
            shards.values().stream().map(ShardState::takeImageWithoutSessions).toList(),
            repairedChunks,
            new BranchTable(branches),
            viewFrames.getFrames(),
            shardMap);
    return new ImageCapture(
        image, shards.values().stream().map(shard -> shard.getSessions().beginSnapshot()).toList());
  }

  /** Returns the indexes of those of {@code replicaIds} that have not been dropped. */
  public Map<Long, IndexCompactor.Replacement> encodeIndexes(Set<Long> replicaIds) {
    return listLogsOfEachReplicaId().stream()
        .filter(logs -> replicaIds.contains(logs.replicaId))
        .collect(Collectors.toMap(logs -> logs.replicaId, ShardLogs::encodeIndex));
  }

  private ShardState createShard(ShardImage image, LogIndex index) {
    return new ShardState(
        image,
        new ShardLogs(
            image.replicaId(),
            getRange(image.shard()),
            index,
            identity.hasher(),
            memtables,
            logMemory),
        memtables);
  }
}

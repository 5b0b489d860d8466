package io.gemlog.storage;

import io.gemlog.protocol.cluster.DiskState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The state that the write-ahead log changes. Owned by the loop. */
final class ServerState {
  final LogMemory logMemory;
  final Identity identity;
  final BranchTable branches;
  final ViewFrames viewFrames;
  private final Memtables memtables;
  private final SortedMap<Integer, ShardState> shards = new TreeMap<>();
  private long lastReplicaId;
  private long incarnation;
  private boolean cleanShutdown;
  private boolean damaged;

  /** Loads the state as of {@code checkpoint}. */
  ServerState(Identity identity, Checkpoint checkpoint, Memtables memtables, LogMemory logMemory)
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
    for (ShardImage shard : image.shards()) {
      LogIndex index = IndexFile.loadIndex(checkpoint.indexFiles(), shard.replicaId());
      shards.put(shard.shard(), createShard(shard, index));
    }
  }

  List<Integer> getShards() {
    return List.copyOf(shards.keySet());
  }

  boolean hasShards() {
    return !shards.isEmpty();
  }

  ShardState openShard(int shard) {
    return shards.computeIfAbsent(
        shard, _ -> createShard(ShardImage.createEmpty(shard, ++lastReplicaId), new LogIndex()));
  }

  void dropShard(int shard) {
    ShardState dropped = shards.remove(shard);
    if (dropped != null) {
      dropped.markDropped();
    }
  }

  void beginIncarnation(long newIncarnation) {
    incarnation = newIncarnation;
    cleanShutdown = false;
    damaged = false;
  }

  void markCleanShutdown() {
    cleanShutdown = true;
  }

  boolean isCleanShutdown() {
    return cleanShutdown;
  }

  void markDamaged() {
    damaged = true;
    cleanShutdown = false;
  }

  ImageCapture captureImage(long logPosition, long walNonce, List<ChunkId> repairedChunks) {
    ServerImage image =
        new ServerImage(
            new DiskState(identity.diskId(), incarnation, logPosition, cleanShutdown, damaged),
            walNonce,
            lastReplicaId,
            shards.values().stream().map(ShardState::takeImageWithoutSessions).toList(),
            repairedChunks,
            new BranchTable(branches),
            viewFrames.getFrames());
    return new ImageCapture(
        image, shards.values().stream().map(shard -> shard.getSessions().beginSnapshot()).toList());
  }

  /** Returns the indexes of those of {@code replicaIds} that have not been dropped. */
  Map<Long, IndexCompactor.Replacement> encodeIndexes(Set<Long> replicaIds) {
    return shards.values().stream()
        .map(shard -> shard.logs)
        .filter(logs -> replicaIds.contains(logs.replicaId))
        .collect(Collectors.toMap(logs -> logs.replicaId, ShardLogs::encodeIndex));
  }

  private ShardState createShard(ShardImage image, LogIndex index) {
    return new ShardState(
        image,
        new ShardLogs(image.replicaId(), index, identity.hasher(), memtables, logMemory),
        memtables);
  }
}

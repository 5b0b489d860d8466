package io.gemlog.storage.scrub;

import io.gemlog.protocol.HashRange;
import io.gemlog.storage.ChunkId;
import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.run.Chunk;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.state.ShardLogs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The chunks that are known to be damaged, and those that have been repaired. Only the latter are
 * checkpointed: after a restart, a read or the scrub finds the former again. Owned by the loop.
 */
public final class DamageTracker {
  private static final Logger LOG = LoggerFactory.getLogger(DamageTracker.class);

  private final LongConsumer onReplicaDamaged;

  /** Holds a chunk until a checkpoint covers its repair or the drop of its replica. */
  private final Map<ChunkId, Chunk> damaged = new LinkedHashMap<>();

  /**
   * The shards that have repaired their part of a damaged chunk, which stays until their siblings
   * have too. After a restart, they repair it again.
   */
  private final Map<ChunkId, List<HashRange>> repairedRanges = new HashMap<>();

  /** Replaced on each change, because workers read it. */
  private Set<ChunkId> repaired;

  private long repairCount;

  public DamageTracker(List<ChunkId> repairedChunks, LongConsumer onReplicaDamaged) {
    this.repaired = new LinkedHashSet<>(repairedChunks);
    this.onReplicaDamaged = onReplicaDamaged;
  }

  public void reportDamage(DamagedChunkException damage) {
    Chunk chunk = damage.chunk;
    if (damaged.putIfAbsent(chunk.getId(), chunk) == null && !repaired.contains(chunk.getId())) {
      LOG.error("Found {}", damage.getReason());
      onReplicaDamaged.accept(chunk.section().replicaId());
    }
  }

  /** Returns whether a compaction of {@code run} would read a damaged chunk. */
  public boolean isDamaged(Run run) {
    return damaged.keySet().stream().anyMatch(id -> id.runName().equals(run.name()));
  }

  public boolean isEmpty() {
    return damaged.isEmpty();
  }

  public List<Chunk> getUnrepairedChunks(ShardLogs logs) {
    return damaged.values().stream().filter(chunk -> needsRepair(chunk, logs)).toList();
  }

  private boolean needsRepair(Chunk chunk, ShardLogs logs) {
    return chunk.section().replicaId() == logs.replicaId
        && !repaired.contains(chunk.getId())
        && chunk.getHashRange().overlaps(logs.getRange())
        && !isRepairedBy(chunk.getId(), logs);
  }

  /** The range of a shard is within or outside each earlier range. */
  private boolean isRepairedBy(ChunkId chunkId, ShardLogs logs) {
    return repairedRanges.getOrDefault(chunkId, List.of()).stream()
        .anyMatch(logs.getRange()::overlaps);
  }

  /** Returns the chunks that the queries of {@code logs} skip. */
  public Set<ChunkId> getRepairedChunks(ShardLogs logs) {
    if (repairedRanges.isEmpty()) {
      return repaired;
    }
    Set<ChunkId> chunkIds = new HashSet<>(repaired);
    repairedRanges.keySet().stream().filter(id -> isRepairedBy(id, logs)).forEach(chunkIds::add);
    return chunkIds;
  }

  public Set<ChunkId> getRepairedChunks() {
    return repaired;
  }

  public long getRepairCount() {
    return repairCount;
  }

  /** Records that {@code logs} no longer needs {@code chunk}. {@link #retireChunks} must follow. */
  public void markRepaired(Chunk chunk, ShardLogs logs) {
    repairedRanges.computeIfAbsent(chunk.getId(), _ -> new ArrayList<>()).add(logs.getRange());
  }

  /**
   * Counts each damaged chunk of the replica id of {@code logs} as repaired if none of its shards
   * needs it. Returns whether there was one, which the next checkpoint then records.
   */
  public boolean retireChunks(ShardLogs logs) {
    List<ShardLogs> owners = logs.getOwners();
    List<ChunkId> chunkIds =
        damaged.values().stream()
            .filter(chunk -> chunk.section().replicaId() == logs.replicaId && !owners.isEmpty())
            .filter(chunk -> owners.stream().noneMatch(owner -> needsRepair(chunk, owner)))
            .map(Chunk::getId)
            .filter(id -> !repaired.contains(id))
            .toList();
    if (!chunkIds.isEmpty()) {
      repairCount += chunkIds.size();
      repaired = new LinkedHashSet<>(repaired);
      repaired.addAll(chunkIds);
    }
    return !chunkIds.isEmpty();
  }

  /** Removes the chunks that a new durable checkpoint has made irrelevant. */
  public void pruneChunks(Checkpoint checkpoint) {
    Set<String> fileNames = checkpoint.getFileNames();
    Set<Long> replicaIds = checkpoint.image().getReplicaIds();
    damaged
        .values()
        .removeIf(
            chunk ->
                !fileNames.contains(chunk.run().name())
                    || !replicaIds.contains(chunk.section().replicaId())
                    || checkpoint.image().repairedChunks().contains(chunk.getId()));
    repairedRanges.keySet().retainAll(damaged.keySet());
    repaired = new LinkedHashSet<>(repaired);
    repaired.removeIf(id -> !fileNames.contains(id.runName()));
  }
}

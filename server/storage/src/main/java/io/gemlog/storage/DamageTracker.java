package io.gemlog.storage;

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
final class DamageTracker {
  private static final Logger LOG = LoggerFactory.getLogger(DamageTracker.class);

  private final LongConsumer onReplicaDamaged;

  /** Holds a chunk until a checkpoint covers its repair or the drop of its replica. */
  private final Map<ChunkId, Chunk> damaged = new LinkedHashMap<>();

  /** Replaced on each change, because workers read it. */
  private Set<ChunkId> repaired;

  private long repairCount;

  DamageTracker(List<ChunkId> repairedChunks, LongConsumer onReplicaDamaged) {
    this.repaired = new LinkedHashSet<>(repairedChunks);
    this.onReplicaDamaged = onReplicaDamaged;
  }

  void reportDamage(DamagedChunkException damage) {
    Chunk chunk = damage.chunk;
    if (damaged.putIfAbsent(chunk.getId(), chunk) == null && !repaired.contains(chunk.getId())) {
      LOG.error("Found {}", damage.getReason());
      onReplicaDamaged.accept(chunk.section().replicaId());
    }
  }

  /** Returns whether a compaction of {@code run} would read a damaged chunk. */
  boolean isDamaged(Run run) {
    return damaged.keySet().stream().anyMatch(id -> id.runName().equals(run.name()));
  }

  boolean isEmpty() {
    return damaged.isEmpty();
  }

  List<Chunk> getUnrepairedChunks(long replicaId) {
    return damaged.values().stream()
        .filter(chunk -> chunk.section().replicaId() == replicaId)
        .filter(chunk -> !repaired.contains(chunk.getId()))
        .toList();
  }

  Set<ChunkId> getRepairedChunks() {
    return repaired;
  }

  long getRepairCount() {
    return repairCount;
  }

  void markRepaired(Chunk chunk) {
    repairCount++;
    repaired = new LinkedHashSet<>(repaired);
    repaired.add(chunk.getId());
  }

  /** Removes the chunks that a new durable checkpoint has made irrelevant. */
  void pruneChunks(Checkpoint checkpoint) {
    Set<String> fileNames = checkpoint.getFileNames();
    Set<Long> replicaIds = checkpoint.image().getReplicaIds();
    damaged
        .values()
        .removeIf(
            chunk ->
                !fileNames.contains(chunk.run().name())
                    || !replicaIds.contains(chunk.section().replicaId())
                    || checkpoint.image().repairedChunks().contains(chunk.getId()));
    repaired = new LinkedHashSet<>(repaired);
    repaired.removeIf(id -> !fileNames.contains(id.runName()));
  }
}

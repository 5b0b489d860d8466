package io.gemlog.storage;

import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.StoredChange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the {@code changes} that a repair must store. A copy counts only if it passes its
 * checksum in a durable run. One in {@code damagedChunks} does not, since a repair retires its
 * whole chunk.
 */
record MissingChangeSearch(List<StoredChange> changes, List<Chunk> damagedChunks)
    implements QueryExecutor.Query<List<StoredChange>> {
  @Override
  public List<StoredChange> run(ShardView view) {
    Set<ChunkId> skippedChunks = new HashSet<>(view.repairedChunks());
    damagedChunks.forEach(chunk -> skippedChunks.add(chunk.getId()));
    ChangeCursor cursor =
        new MergingCursor(
            RunCursor.openCursors(
                view.runs(), view.replicaId(), RunCursor.Options.forSeeks(skippedChunks)));
    List<StoredChange> missing = new ArrayList<>();
    try {
      for (StoredChange stored : changes) {
        ChangeKey key = stored.getKey();
        EncodedChange copy = cursor.seek(other -> other.toChangeKey().compareTo(key) < 0);
        if (copy == null || !copy.key().toChangeKey().equals(key)) {
          missing.add(stored);
        }
      }
    } catch (DamagedChunkException _) {
      // Further damage must not block this repair. The scrub or a query reports it.
      return changes;
    }
    return missing;
  }
}

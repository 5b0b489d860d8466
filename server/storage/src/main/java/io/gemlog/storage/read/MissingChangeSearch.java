package io.gemlog.storage.read;

import static java.util.stream.Collectors.toSet;

import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ChunkId;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.MergingCursor;
import io.gemlog.storage.memtable.BufferCursor;
import io.gemlog.storage.run.Chunk;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.RunCursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the {@code changes} that a repair must store. A copy counts if it passes its checksum in
 * a run, or is in a memtable, which is flushed no later than the repair's checkpoint. One in {@code
 * damagedChunks} does not, since a repair retires its whole chunk.
 */
record MissingChangeSearch(List<StoredChange> changes, List<Chunk> damagedChunks)
    implements QueryExecutor.Query<MissingChangeSearch.Result> {

  /** {@code newDamage} must be reported, so that its chunks are retired and leave no duplicates. */
  record Result(List<StoredChange> missing, List<DamagedChunkException> newDamage) {}

  @Override
  public Result run(ShardView view) {
    Set<ChunkId> skippedChunks = new HashSet<>(view.repairedChunks());
    damagedChunks.forEach(chunk -> skippedChunks.add(chunk.getId()));
    Result result = new Result(new ArrayList<>(), new ArrayList<>());
    ChangeCursor buffers = openBufferCursor(view);
    ChangeCursor runs = openRunCursor(view, skippedChunks);
    int index = 0;
    while (index < changes.size()) {
      StoredChange stored = changes.get(index);
      try {
        if (!containsKey(buffers, stored.getKey()) && !containsKey(runs, stored.getKey())) {
          result.missing().add(stored);
        }
        index++;
      } catch (DamagedChunkException e) {
        // Further damage must not block this repair.
        result.newDamage().add(e);
        skippedChunks.add(e.chunk.getId());
        runs = openRunCursor(view, skippedChunks);
      }
    }
    return result;
  }

  private ChangeCursor openBufferCursor(ShardView view) {
    Set<Long> hashes =
        changes.stream().map(stored -> stored.change().name().getHash()).collect(toSet());
    return new MergingCursor(
        view.getUnflushedBuffers().stream()
            .map(buffer -> new BufferCursor(buffer, hashes::contains))
            .toList());
  }

  private static ChangeCursor openRunCursor(ShardView view, Set<ChunkId> skippedChunks) {
    return new MergingCursor(
        RunCursor.openCursors(
            view.runs(), view.replicaId(), RunCursor.Options.forSeeks(skippedChunks)));
  }

  private static boolean containsKey(ChangeCursor cursor, ChangeKey key)
      throws DamagedChunkException {
    EncodedChange copy = cursor.seek(other -> other.toChangeKey().compareTo(key) < 0);
    return copy != null && copy.key().toChangeKey().equals(key);
  }
}

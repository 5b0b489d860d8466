package io.gemlog.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Set;

/** The durable checkpoint, and the queue of updates to it, run one at a time. Owned by the loop. */
final class Store {
  /** Runs on a worker, and derives the next checkpoint from the durable one. */
  interface Edit {
    Checkpoint apply(Checkpoint checkpoint) throws IOException;
  }

  private record Update(Edit edit, Runnable onDurable) {}

  final DataDirectory directory;
  final Workers workers;
  final DamageTracker damage;
  final ReadTracker reads = new ReadTracker();

  private final Deque<Update> updates = new ArrayDeque<>();
  private Checkpoint checkpoint;

  Store(DataDirectory directory, Workers workers, DamageTracker damage, Checkpoint checkpoint) {
    this.directory = directory;
    this.workers = workers;
    this.damage = damage;
    this.checkpoint = checkpoint;
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Saves the edited checkpoint, deletes the files that it drops, and runs {@code onDurable}. */
  void updateCheckpoint(Edit edit, Runnable onDurable) {
    updates.addLast(new Update(edit, onDurable));
    if (updates.size() == 1) {
      startUpdate();
    }
  }

  /** Records damage, unless a compaction has replaced the run since it was read. */
  void reportDamage(DamagedChunkException exception) {
    if (checkpoint.getFileNames().contains(exception.chunk.run().name())) {
      damage.reportDamage(exception);
      damage.pruneChunks(checkpoint);
    }
  }

  void deleteFiles(Collection<String> names) {
    workers.submitAction(
        workers.maintenance,
        "deleting obsolete files",
        () -> {
          for (String name : names) {
            directory.shrinkFile(name, workers.pacer::paceDeletion);
            directory.deleteFile(name);
          }
        },
        () -> {});
  }

  private void startUpdate() {
    Checkpoint previous = checkpoint;
    Edit edit = updates.getFirst().edit;
    workers.submitTask(
        workers.flush,
        "writing a checkpoint",
        () -> {
          Checkpoint next = edit.apply(previous);
          next.save(directory);
          return next;
        },
        this::installCheckpoint);
  }

  private void installCheckpoint(Checkpoint next) {
    Set<String> obsoleteNames = checkpoint.getFileNames();
    obsoleteNames.removeAll(next.getFileNames());
    if (!obsoleteNames.isEmpty()) {
      reads.runAfterReads(() -> deleteFiles(obsoleteNames));
    }
    checkpoint = next;
    damage.pruneChunks(next);
    Update completed = updates.removeFirst();
    if (!updates.isEmpty()) {
      startUpdate();
    }
    completed.onDurable.run();
  }
}

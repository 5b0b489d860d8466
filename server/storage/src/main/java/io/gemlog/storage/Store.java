package io.gemlog.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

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
  final DirectoryCache directories = new DirectoryCache();
  final ReadTracker reads = new ReadTracker();

  private final Deque<Update> updates = new ArrayDeque<>();
  private final List<Runnable> deletionWaiters = new ArrayList<>();
  private Checkpoint checkpoint;
  private Checkpoint outline;
  private int pendingDeletionCount;
  private Consumer<Run> damageListener = _ -> {};

  Store(DataDirectory directory, Workers workers, DamageTracker damage, Checkpoint checkpoint) {
    this.directory = directory;
    this.workers = workers;
    this.damage = damage;
    this.checkpoint = checkpoint;
    this.outline = checkpoint.withoutContents();
  }

  /** The result lacks the uncommitted records, which a long merge would keep in memory. */
  Checkpoint getCheckpoint() {
    return outline;
  }

  /** Saves the edited checkpoint, deletes the files that it drops, and runs {@code onDurable}. */
  void updateCheckpoint(Edit edit, Runnable onDurable) {
    updates.addLast(new Update(edit, onDurable));
    if (updates.size() == 1) {
      startUpdate();
    }
  }

  void setDamageListener(Consumer<Run> listener) {
    damageListener = listener;
  }

  /** Records damage, unless a compaction has replaced the run, or its replica is dropped. */
  void reportDamage(DamagedChunkException exception) {
    if (checkpoint.getFileNames().contains(exception.chunk.run().name())
        && checkpoint.image().getReplicaIds().contains(exception.chunk.section().replicaId())) {
      damageListener.accept(exception.chunk.run());
      damage.reportDamage(exception);
      damage.pruneChunks(checkpoint);
    }
  }

  /** Deletes the files once no read uses them. */
  void deleteFiles(Collection<String> names) {
    pendingDeletionCount++;
    reads.runAfterReads(() -> startDeletion(names));
  }

  /** Runs {@code task} once no file awaits its deletion, which may be at once. */
  void runAfterDeletions(Runnable task) {
    if (pendingDeletionCount == 0) {
      task.run();
    } else {
      deletionWaiters.add(task);
    }
  }

  private void startDeletion(Collection<String> names) {
    workers.submitAction(
        workers.maintenance,
        "deleting obsolete files",
        () -> {
          directories.removeRuns(names);
          for (String name : names) {
            directory.shrinkFile(name, workers.pacer::paceMerge);
            directory.deleteFile(name);
          }
        },
        this::finishDeletion);
  }

  private void finishDeletion() {
    pendingDeletionCount--;
    while (pendingDeletionCount == 0 && !deletionWaiters.isEmpty()) {
      deletionWaiters.removeFirst().run();
    }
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
      deleteFiles(obsoleteNames);
    }
    checkpoint = next;
    outline = next.withoutContents();
    damage.pruneChunks(next);
    Update completed = updates.removeFirst();
    if (!updates.isEmpty()) {
      startUpdate();
    }
    completed.onDurable.run();
  }
}

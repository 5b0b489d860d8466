package io.gemlog.storage.checkpoint;

import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Workers;
import io.gemlog.storage.memtable.Memtable;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.DirectoryCache;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunWriter;
import io.gemlog.storage.scrub.DamageTracker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The durable checkpoint, and the queue of updates to it, run one at a time. Owned by the loop. */
public final class Store {
  private static final Logger LOG = LoggerFactory.getLogger(Store.class);

  /** Runs on a worker, and derives the next checkpoint from the durable one. */
  public interface Edit {
    Checkpoint apply(Checkpoint checkpoint) throws IOException;
  }

  /** An {@link Edit} that passes an action to {@code deletions} for each file that it creates. */
  private interface WritingEdit {
    Checkpoint apply(Checkpoint checkpoint, Consumer<Workers.IoAction> deletions)
        throws IOException;
  }

  /** {@code flushBytes} estimates the size of the files that the edit creates. */
  private record Update(WritingEdit edit, boolean isFlush, long flushBytes, Runnable onDurable) {}

  public final DataDirectory directory;
  public final Workers workers;
  public final DamageTracker damage;
  public final DirectoryCache directories = new DirectoryCache();
  public final ReadTracker reads = new ReadTracker();

  private final Deque<Update> updates = new ArrayDeque<>();
  private final List<Runnable> deletionWaiters = new ArrayList<>();
  private Checkpoint checkpoint;
  private Checkpoint outline;
  private int pendingDeletionCount;

  /** Whether an update has found the disk full since the queue was last empty. */
  private boolean ranOutOfSpace;

  /**
   * When an update first found the disk full, unless a flush or every update has succeeded since.
   */
  private @Nullable Long postponedNanos;

  private Consumer<Run> damageListener = _ -> {};

  public Store(
      DataDirectory directory, Workers workers, DamageTracker damage, Checkpoint checkpoint) {
    this.directory = directory;
    this.workers = workers;
    this.damage = damage;
    this.checkpoint = checkpoint;
    this.outline = checkpoint.withoutContents();
  }

  /** The result lacks the uncommitted records, which a long merge would keep in memory. */
  public Checkpoint getCheckpoint() {
    return outline;
  }

  /** Saves the edited checkpoint, deletes the files that it drops, and runs {@code onDurable}. */
  public void updateCheckpoint(Edit edit, Runnable onDurable) {
    addUpdate(new Update((latest, _) -> edit.apply(latest), /* isFlush= */ false, 0, onDurable));
  }

  /** Updates the checkpoint with {@link Checkpoint#flushMemtable}. Flushes end in call order. */
  void flushMemtable(
      Memtable memtable, ServerImage image, RunWriter.Options options, Runnable onDurable) {
    addUpdate(
        new Update(
            (latest, deletions) ->
                latest.flushMemtable(directory, memtable, image, options, deletions),
            /* isFlush= */ true,
            memtable.getSizeBytes() + memtable.getPropertyBytes(),
            onDurable));
  }

  private void addUpdate(Update update) {
    updates.addLast(update);
    if (updates.size() == 1) {
      startUpdate();
    }
  }

  /** Returns for how long checkpoints have waited for space, or 0 if that is still normal. */
  public long getSpaceWaitNanos() {
    return postponedNanos == null ? 0 : workers.computeStallNanos(postponedNanos);
  }

  public void setDamageListener(Consumer<Run> listener) {
    damageListener = listener;
  }

  /** Records damage, unless a compaction has replaced the run, or its replica is dropped. */
  public void reportDamage(DamagedChunkException exception) {
    if (checkpoint.getFileNames().contains(exception.chunk.run().name())
        && checkpoint.image().getReplicaIds().contains(exception.chunk.section().replicaId())) {
      damageListener.accept(exception.chunk.run());
      damage.reportDamage(exception);
      damage.pruneChunks(checkpoint);
    }
  }

  /** Deletes the files once no read uses them. */
  public void deleteFiles(Collection<String> names) {
    pendingDeletionCount++;
    reads.runAfterReads(() -> startDeletion(names));
  }

  /** Runs {@code task} once no file awaits its deletion, which may be at once. */
  public void runAfterDeletions(Runnable task) {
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
    Update update = updates.getFirst();
    boolean testsSpace = ranOutOfSpace && update.isFlush;
    workers.submitTask(
        workers.flush,
        "writing a checkpoint",
        () ->
            testsSpace && !directory.hasSpace(update.flushBytes)
                ? Optional.<Checkpoint>empty()
                : saveCheckpoint(update.edit, previous),
        next -> next.ifPresentOrElse(this::installCheckpoint, this::postponeUpdate));
  }

  /** Runs on a worker. If the disk is full, it deletes the edit's files and returns nothing. */
  private Optional<Checkpoint> saveCheckpoint(WritingEdit edit, Checkpoint previous)
      throws IOException {
    List<Workers.IoAction> deletions = new ArrayList<>();
    Checkpoint next;
    try {
      next = edit.apply(previous, deletions::add);
      directory.writeReplacement(DataDirectory.CHECKPOINT, next::writeTo);
    } catch (IOException e) {
      directory.rethrowUnlessFull(e);
      LOG.warn("A checkpoint waits for disk space: {}", e.getMessage());
      for (Workers.IoAction deletion : deletions) {
        deletion.run();
      }
      return Optional.empty();
    }
    // A failure from here on stops the node, since a start may find either checkpoint.
    directory.installReplacement(DataDirectory.CHECKPOINT);
    return Optional.of(next);
  }

  /** The other updates pass the flushes, since the files that they drop may free the space. */
  private void postponeUpdate() {
    ranOutOfSpace = true;
    if (postponedNanos == null) {
      postponedNanos = workers.getNanoTime();
    }
    workers.scheduleRetry(
        () -> {
          List<Update> flushes = updates.stream().filter(Update::isFlush).toList();
          updates.removeIf(Update::isFlush);
          updates.addAll(flushes);
          startUpdate();
        });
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
    ranOutOfSpace &= !updates.isEmpty();
    if (completed.isFlush || updates.isEmpty()) {
      postponedNanos = null;
    }
    if (!updates.isEmpty()) {
      startUpdate();
    }
    completed.onDurable.run();
  }
}

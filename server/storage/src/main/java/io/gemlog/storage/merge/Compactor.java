package io.gemlog.storage.merge;

import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.index.IndexCompactor;
import io.gemlog.storage.index.IndexFile;
import io.gemlog.storage.index.IndexPurger;
import io.gemlog.storage.index.NameEvictor;
import io.gemlog.storage.io.Workers;
import io.gemlog.storage.property.PropertyCompactor;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.Run;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges runs, rewrites runs with obsolete changes, and merges index files. It drops only what the
 * durable checkpoint makes obsolete. Owned by the loop.
 */
public final class Compactor {

  /** Reads the runs of a checkpoint on a worker. */
  public interface Search<T> {
    T readRuns(Checkpoint checkpoint) throws IOException;
  }

  /** A run to be rewritten, and the expected size of the result. */
  public record Rewrite(Run run, long liveBytes) {
    public static Rewrite ofUnknownSize(Run run) {
      return new Rewrite(run, run.getSizeBytes());
    }

    double getLiveFraction() {
      return (double) liveBytes / run.getSizeBytes();
    }
  }

  public final PropertyCompactor properties;
  public final IndexCompactor indexes;
  private final Store store;
  private final SpaceMonitor space;
  private final Workers workers;
  private final IndexPurger purger;
  private final MergePolicy policy;
  private final long maxRunBytes;
  private final long blockBytes;
  private final Map<String, Rewrite> rewritesByName = new LinkedHashMap<>();
  private final Deque<Runnable> waitingSearches = new ArrayDeque<>();
  private boolean compacting;

  /** Merges and rewrites take turns, so that neither waits for a backlog of the other. */
  private boolean rewriteIsNext;

  /** Every second rewrite is the oldest, so that new garbage cannot starve an erasure. */
  private boolean oldestIsNext;

  public Compactor(
      Store store, SpaceMonitor space, IndexPurger purger, NameEvictor evictor, Settings settings) {
    this.purger = purger;
    this.store = store;
    this.space = space;
    workers = store.workers;
    properties = new PropertyCompactor(store, space, this);
    indexes = new IndexCompactor(store, space, evictor);
    policy = new MergePolicy(Math.max(2, settings.get(StorageSettings.COMPACTION_FAN_IN)));
    maxRunBytes = settings.get(StorageSettings.MAX_RUN_SIZE);
    blockBytes = settings.get(StorageSettings.BLOCK_SIZE);
  }

  /**
   * Runs {@code search} on a worker, between two compactions, so that no run is replaced before
   * {@code onResult} has returned. A caller has one search at a time.
   */
  public <T> void searchRuns(Search<T> search, Consumer<T> onResult) {
    waitingSearches.add(
        () -> {
          compacting = true;
          Checkpoint checkpoint = store.getCheckpoint();
          workers.submitTask(
              workers.maintenance,
              "searching the runs",
              () -> search.readRuns(checkpoint),
              onResult.andThen(_ -> finishCompaction()));
        });
    startDueWork();
  }

  /** Of two estimates for one run, the lower applies: a change never stops being obsolete. */
  public void addRewrite(Rewrite rewrite) {
    rewritesByName.merge(
        rewrite.run().name(),
        rewrite,
        BinaryOperator.minBy(Comparator.comparingLong(Rewrite::liveBytes)));
  }

  public void startDueWork() {
    if (workers.isStopping()) {
      return;
    }
    Checkpoint checkpoint = store.getCheckpoint();
    MergePolicy.Merge merge =
        policy.selectMerge(
            checkpoint.runs().stream().filter(run -> !store.damage.isDamaged(run)).toList(),
            Math.min(maxRunBytes, space.getMaxMergeBytes()));
    workers.pacer.setMergeUrgency(merge.urgency());
    indexes.startDueMerge();
    properties.startDueMerge();
    if (compacting) {
      return;
    }
    if (!waitingSearches.isEmpty()) {
      waitingSearches.removeFirst().run();
      return;
    }

    Optional<Run> rewritten = selectRewrite(checkpoint);
    if (rewritten.isPresent() && (rewriteIsNext || !merge.isDue())) {
      oldestIsNext = !oldestIsNext;
      compactRuns(checkpoint, MergePolicy.Merge.ofRewrite(rewritten.get()));
    } else if (merge.isDue()) {
      compactRuns(checkpoint, merge);
    }
  }

  /**
   * Returns the oldest request or the most obsolete run, of those whose remaining changes fit on
   * the disk.
   */
  private Optional<Run> selectRewrite(Checkpoint checkpoint) {
    rewritesByName.keySet().retainAll(checkpoint.getFileNames());
    checkpoint.runs().stream()
        .filter(run -> run.needsTimestamps().get())
        .forEach(run -> addRewrite(Rewrite.ofUnknownSize(run)));
    long roomBytes = space.getMergeRoomBytes();
    Stream<Rewrite> candidates =
        rewritesByName.values().stream()
            .filter(rewrite -> canStart(rewrite) && rewrite.liveBytes() <= roomBytes);
    Optional<Rewrite> selected =
        oldestIsNext
            ? candidates.findFirst()
            : candidates.min(Comparator.comparingDouble(Rewrite::getLiveFraction));
    return selected.map(Rewrite::run);
  }

  private boolean canStart(Rewrite rewrite) {
    return !store.damage.isDamaged(rewrite.run()) && space.hasRoomFor(rewrite.liveBytes());
  }

  /** Returns whether the rewrite of a run waits for a repair or for disk space. */
  boolean isRewriteBlocked(String runName) {
    Rewrite rewrite = rewritesByName.get(runName);
    // A compaction in progress takes space, and may be this rewrite.
    return rewrite != null
        && (compacting ? store.damage.isDamaged(rewrite.run()) : !canStart(rewrite));
  }

  private void compactRuns(Checkpoint checkpoint, MergePolicy.Merge selected) {
    List<Run> inputs = selected.inputs();
    compacting = true;
    rewriteIsNext = inputs.size() > 1;
    space.setMergeBytes(inputs.stream().mapToLong(Run::getSizeBytes).sum());
    RunMerge merge =
        new RunMerge(checkpoint, inputs, selected.outputLevel(), workers, purger.createCollector());
    workers.submitTask(
        workers.maintenance,
        "compacting runs",
        () -> merge.writeOutput(store.directory, blockBytes),
        outcome -> {
          switch (outcome) {
            case RunMerge.Outcome.Written written -> {
              installRun(inputs, written.output(), written.removals());
              purger.removeLogs(merge.droppedLogs());
            }
            case RunMerge.Outcome.Damaged(DamagedChunkException damage) -> {
              store.reportDamage(damage);
              finishCompaction();
            }
            case RunMerge.Outcome.Abandoned() -> postponeCompaction(inputs);
          }
        });
  }

  /** The next {@link #startDueWork} tries again, if the disk has room for the whole input. */
  private void postponeCompaction(List<Run> inputs) {
    compacting = false;
    space.setMergeBytes(0);
    if (inputs.size() == 1) {
      rewritesByName.put(inputs.getFirst().name(), Rewrite.ofUnknownSize(inputs.getFirst()));
    }
  }

  private void installRun(List<Run> inputs, Run output, @Nullable IndexFile removals) {
    if (output.footer().getReplicaIds().isEmpty()) {
      store.deleteFiles(List.of(output.name()));
    }
    // The next compaction may need the space of these inputs.
    store.updateCheckpoint(
        latest -> latest.replaceRuns(inputs, output).addIndexFile(removals),
        () -> store.runAfterDeletions(this::finishCompaction));
  }

  private void finishCompaction() {
    compacting = false;
    space.setMergeBytes(0);
    startDueWork();
  }
}

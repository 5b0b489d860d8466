package io.gemlog.storage;

import io.gemlog.runtime.Settings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Merges runs of one level, rewrites runs that are largely obsolete, and merges index files. It
 * drops only what the durable checkpoint makes obsolete. Owned by the loop.
 */
final class Compactor {
  private static final int MIN_INDEX_MERGE_FILES = 8;
  private static final int MAX_INDEX_FILES = 64;

  /** Merges are overdue once this many times the fan-in of flushed runs are waiting. */
  private static final int OVERDUE_FACTOR = 4;

  private final Store store;
  private final Workers workers;
  private final int fanIn;
  private final long maxRunBytes;
  private final long blockBytes;
  private final Set<String> obsoleteRunNames = new HashSet<>();
  private boolean compacting;
  private boolean mergingIndex;
  private boolean searchRequested;

  /** Whether the last compaction lacked disk space, of which a single run needs less. */
  private boolean mergeAbandoned;

  Compactor(Store store, Settings settings) {
    this.store = store;
    workers = store.workers;
    fanIn = Math.max(2, settings.get(StorageSettings.COMPACTION_FAN_IN));
    maxRunBytes = settings.get(StorageSettings.MAX_RUN_SIZE);
    blockBytes = settings.get(StorageSettings.BLOCK_SIZE);
  }

  /** Looks for largely obsolete runs, and rewrites them. */
  void requestReclaim() {
    searchRequested = true;
    startDueWork();
  }

  void startDueWork() {
    if (workers.isStopping()) {
      return;
    }
    Checkpoint checkpoint = store.getCheckpoint();
    long flushedCount = checkpoint.runs().stream().filter(run -> run.level() == 0).count();
    workers.pacer.setMergeOverdue(flushedCount >= (long) OVERDUE_FACTOR * fanIn);
    if (!mergingIndex && isIndexMergeDue(checkpoint.indexFiles())) {
      mergeIndexFiles(checkpoint);
    }
    if (compacting) {
      return;
    }
    List<Run> runs =
        checkpoint.runs().stream().filter(run -> !store.damage.isDamaged(run)).toList();
    List<Run> inputs = selectObsoleteRun(runs);
    if (inputs.isEmpty() && searchRequested) {
      searchObsoleteRuns(checkpoint);
      return;
    }
    // A merge drops obsolete changes too, and does so for many runs in one pass.
    List<Run> level = selectFullLevel(runs);
    if (inputs.isEmpty() || (!mergeAbandoned && level.containsAll(inputs))) {
      inputs = level;
    }
    if (!inputs.isEmpty()) {
      compactRuns(checkpoint, inputs);
    }
  }

  private List<Run> selectObsoleteRun(List<Run> runs) {
    for (Run run : runs) {
      if (obsoleteRunNames.remove(run.name())) {
        return List.of(run);
      }
    }
    return List.of();
  }

  /** Returns the oldest runs of the lowest level that has {@code fanIn} of them, or none. */
  private List<Run> selectFullLevel(List<Run> runs) {
    Map<Integer, List<Run>> levels =
        runs.stream()
            .filter(run -> run.getSizeBytes() <= maxRunBytes / 2)
            .collect(Collectors.groupingBy(Run::level, TreeMap::new, Collectors.toList()));
    for (List<Run> level : levels.values()) {
      if (level.size() >= fanIn) {
        List<Run> inputs = new ArrayList<>(level.subList(0, fanIn));
        while (inputs.stream().mapToLong(Run::getSizeBytes).sum() > maxRunBytes) {
          inputs.removeLast();
        }
        return inputs;
      }
    }
    return List.of();
  }

  private void searchObsoleteRuns(Checkpoint checkpoint) {
    compacting = true;
    searchRequested = false;
    workers.submitTask(
        workers.maintenance,
        "searching for obsolete runs",
        () -> GarbageEstimator.findObsoleteRuns(checkpoint),
        names -> {
          obsoleteRunNames.clear();
          obsoleteRunNames.addAll(names);
          finishCompaction();
        });
  }

  private void compactRuns(Checkpoint checkpoint, List<Run> inputs) {
    compacting = true;
    RunMerge merge = new RunMerge(checkpoint, inputs, workers);
    workers.submitTask(
        workers.maintenance,
        "compacting runs",
        () -> merge.writeOutput(store.directory, blockBytes),
        outcome -> {
          mergeAbandoned = outcome instanceof RunMerge.Outcome.Abandoned;
          switch (outcome) {
            case RunMerge.Outcome.Written(Run output) -> installRun(inputs, output);
            case RunMerge.Outcome.Damaged(DamagedChunkException damage) -> {
              store.reportDamage(damage);
              finishCompaction();
            }
            // The next flush or reclaim interval tries again.
            case RunMerge.Outcome.Abandoned() -> compacting = false;
          }
        });
  }

  private void installRun(List<Run> inputs, Run output) {
    if (output.sections().isEmpty()) {
      store.deleteFiles(List.of(output.name()));
    }
    store.updateCheckpoint(latest -> latest.replaceRuns(inputs, output), this::finishCompaction);
  }

  private void finishCompaction() {
    compacting = false;
    startDueWork();
  }

  /** Keeps the updates that a restart reads below about twice the size of the index. */
  private static boolean isIndexMergeDue(List<IndexFile> files) {
    return files.size() >= MAX_INDEX_FILES
        || (files.size() >= MIN_INDEX_MERGE_FILES
            && files.stream().mapToLong(IndexFile::getSizeBytes).sum()
                >= 2 * files.getFirst().getSizeBytes());
  }

  private void mergeIndexFiles(Checkpoint checkpoint) {
    mergingIndex = true;
    List<IndexFile> inputs = checkpoint.indexFiles();
    workers.submitTask(
        workers.maintenance,
        "merging index files",
        () -> IndexFile.mergeFiles(store.directory, inputs, checkpoint.image().getReplicaIds()),
        output ->
            store.updateCheckpoint(
                latest -> latest.replaceIndexFiles(inputs.size(), output),
                () -> mergingIndex = false));
  }
}

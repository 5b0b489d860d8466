package io.gemlog.storage;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link PropertyRuns} few, and rebuilds them from the ordinary runs if they are
 * incomplete or damaged. Owned by the loop.
 */
final class PropertyCompactor {
  private static final Logger LOG = LoggerFactory.getLogger(PropertyCompactor.class);
  private static final int MIN_MERGED_RUNS = 4;

  private final Store store;
  private final SpaceMonitor space;
  private final Workers workers;
  private final Compactor compactor;
  private boolean merging;
  private boolean damaged;

  /** The runs that are to be replaced although no merge is due. */
  private Set<String> obsoleteNames = Set.of();

  PropertyCompactor(Store store, SpaceMonitor space, Compactor compactor) {
    this.compactor = compactor;
    this.store = store;
    this.space = space;
    workers = store.workers;
  }

  /** Returns the property runs, or null until they have been rebuilt. */
  @Nullable List<Run> findUsableRuns() {
    PropertyRuns propertyRuns = store.getCheckpoint().propertyRuns();
    return propertyRuns.complete() && !damaged ? propertyRuns.runs() : null;
  }

  /** Records the damage of a run of either kind. */
  void reportDamage(DamagedChunkException damage) {
    if (!store.getCheckpoint().propertyRuns().runs().contains(damage.chunk.run())) {
      store.reportDamage(damage);
    } else if (!damaged) {
      LOG.warn("Rebuilding the property runs after finding {}", damage.getReason());
      damaged = true;
      startDueMerge();
    }
  }

  /** Has all runs merged, which drops removed properties, and returns their names. */
  Set<String> requestFullMerge() {
    obsoleteNames =
        store.getCheckpoint().propertyRuns().runs().stream()
            .map(Run::name)
            .collect(Collectors.toSet());
    startDueMerge();
    return obsoleteNames;
  }

  boolean isMerging() {
    return merging;
  }

  void startDueMerge() {
    if (merging || workers.isStopping()) {
      return;
    }
    List<Run> runs = findUsableRuns();
    if (runs != null) {
      Checkpoint checkpoint = store.getCheckpoint();
      int start = findMergeStart(runs);
      List<Run> inputs = runs.subList(start, runs.size());
      if (!inputs.isEmpty() && space.hasRoomFor(sumSizes(inputs))) {
        merging = true;
        workers.submitTask(
            workers.maintenance,
            "merging property runs",
            () -> writeOutput(checkpoint, inputs, start),
            Runnable::run);
      }
    } else if (store.damage.isEmpty() && !space.getSpace().isFull()) {
      merging = true;
      compactor.searchRuns(
          checkpoint -> writeOutput(checkpoint, checkpoint.runs(), 0), Runnable::run);
    }
  }

  private static long sumSizes(List<Run> runs) {
    return runs.stream().mapToLong(Run::getSizeBytes).sum();
  }

  /** Returns the index of the oldest run that the later ones outgrow, if enough follow it. */
  private int findMergeStart(List<Run> runs) {
    if (runs.stream().anyMatch(run -> obsoleteNames.contains(run.name()))) {
      return 0;
    }
    for (int start = 0; start + MIN_MERGED_RUNS <= runs.size(); start++) {
      if (runs.get(start).getSizeBytes() <= sumSizes(runs.subList(start + 1, runs.size()))) {
        return start;
      }
    }
    return runs.size();
  }

  /**
   * Merges {@code inputs} on a worker, to replace the property runs of {@code checkpoint} from
   * index {@code start}. Returns what the loop is to do.
   */
  private Runnable writeOutput(Checkpoint checkpoint, List<Run> inputs, int start)
      throws IOException {
    PropertyRunWriter writer = new PropertyRunWriter(store.directory, /* oldest= */ start == 0);
    try {
      if (copyProperties(checkpoint.image(), inputs, writer)) {
        List<Run> output = writer.finishRun();
        return () -> installOutput(start, checkpoint.propertyRuns().runs().size(), output);
      }
      writer.deleteOutput();
      return () -> merging = false;
    } catch (DamagedChunkException e) {
      writer.deleteOutput();
      return () -> {
        merging = false;
        reportDamage(e);
      };
    }
  }

  /** Returns false if the disk lacks space, or the storage is closing. */
  private boolean copyProperties(ServerImage image, List<Run> inputs, PropertyRunWriter writer)
      throws IOException, DamagedChunkException {
    MergeScan scan = new MergeScan(image, inputs, workers, store.directory);
    for (long replicaId : image.getReplicaIds()) {
      if (!scan.readSection(replicaId, writer::addChange)) {
        return false;
      }
      writer.finishSection(replicaId);
    }
    return true;
  }

  private void installOutput(int start, int end, List<Run> output) {
    store.updateCheckpoint(
        latest -> latest.withPropertyRuns(latest.propertyRuns().replaceRuns(start, end, output)),
        () -> {
          merging = false;
          damaged &= start > 0;
          startDueMerge();
        });
  }
}

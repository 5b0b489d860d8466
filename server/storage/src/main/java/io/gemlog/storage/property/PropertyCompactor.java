package io.gemlog.storage.property;

import static io.gemlog.storage.property.PropertyRuns.sumSizes;

import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.checkpoint.ServerImage;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.io.Workers;
import io.gemlog.storage.merge.Compactor;
import io.gemlog.storage.merge.MergeScan;
import io.gemlog.storage.merge.SpaceMonitor;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.Run;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link PropertyRuns} few, and rebuilds them from the ordinary runs if they are
 * incomplete or damaged. Owned by the loop.
 */
public final class PropertyCompactor {
  private static final Logger LOG = LoggerFactory.getLogger(PropertyCompactor.class);
  private static final int MIN_MERGED_RUNS = 4;

  /** A smaller obsolete fraction is not worth a merge or rebuild of all runs. */
  private static final double MIN_OBSOLETE_FRACTION = 0.05;

  private final Store store;
  private final SpaceMonitor space;
  private final Workers workers;
  private final Compactor compactor;
  private boolean merging;
  private boolean damaged;

  /** False after a rebuild has run out of space. Its repetition would starve the compactions. */
  private BooleanSupplier mayRebuild = () -> true;

  /** The runs that are to be replaced although no merge is due. */
  private Set<String> obsoleteNames = Set.of();

  /** The position of the checkpoint that {@link #reclaimSpace} last sampled. */
  private long sampledPosition = -1;

  private double sampledFraction;

  public PropertyCompactor(Store store, SpaceMonitor space, Compactor compactor) {
    this.compactor = compactor;
    this.store = store;
    this.space = space;
    workers = store.workers;
  }

  /** Returns the property runs, or null until they have been rebuilt. */
  @Nullable List<Run> findUsableRuns() {
    return damaged ? null : findCompleteRuns();
  }

  @Nullable List<Run> findCompleteRuns() {
    PropertyRuns propertyRuns = store.getCheckpoint().propertyRuns();
    return propertyRuns.complete() ? propertyRuns.runs() : null;
  }

  /** Records the damage of a run of either kind. */
  public void reportDamage(DamagedChunkException damage) {
    if (!store.getCheckpoint().propertyRuns().runs().contains(damage.chunk.run())) {
      store.reportDamage(damage);
    } else if (!damaged) {
      LOG.warn("Rebuilding the property runs after finding {}", damage.getReason());
      damaged = true;
      startDueMerge();
    }
  }

  /** Has all runs merged, which drops removed properties, and returns their names. */
  public Set<String> requestFullMerge() {
    obsoleteNames = getRunNames();
    mayRebuild = () -> true;
    startDueMerge();
    return obsoleteNames;
  }

  /**
   * Frees the space of deleted and overwritten properties, if they are at least {@code fraction} of
   * the runs.
   */
  public void reclaimSpace(double fraction) {
    Checkpoint checkpoint = store.getCheckpoint();
    long position = checkpoint.image().disk().logPosition();
    List<Run> runs = findUsableRuns();
    if (runs == null && !mayRebuild.getAsBoolean()) {
      // No query reads the runs that flushes add until the rebuild.
      obsoleteNames = getRunNames();
    }
    if (merging
        || workers.isStopping()
        || runs == null
        || runs.isEmpty()
        || (position == sampledPosition && fraction >= sampledFraction)) {
      return;
    }
    merging = true;
    sampledPosition = position;
    sampledFraction = fraction;
    workers.submitTask(
        workers.maintenance,
        "sampling the property runs",
        () -> sampleRuns(checkpoint),
        onSampled -> {
          merging = false;
          onSampled.run();
        });
  }

  /** Runs on a worker, and returns what the loop is to do. */
  private Runnable sampleRuns(Checkpoint checkpoint) {
    try {
      long liveBytes = LivePropertyEstimator.estimateLiveBytes(checkpoint);
      return () -> mergeIfObsolete(checkpoint, liveBytes);
    } catch (DamagedChunkException e) {
      return () -> reportDamage(e);
    }
  }

  private void mergeIfObsolete(Checkpoint checkpoint, long liveBytes) {
    List<Run> runs = checkpoint.propertyRuns().runs();
    if (liveBytes < (1 - Math.max(sampledFraction, MIN_OBSOLETE_FRACTION)) * sumSizes(runs)) {
      obsoleteNames =
          Stream.concat(
                  obsoleteNames.stream().filter(getRunNames()::contains),
                  runs.stream().map(Run::name))
              .collect(Collectors.toSet());
      startMergeIfItFits(checkpoint, 0, liveBytes);
    }
    startDueMerge();
  }

  private Set<String> getRunNames() {
    return store.getCheckpoint().propertyRuns().runs().stream()
        .map(Run::name)
        .collect(Collectors.toSet());
  }

  public boolean isMerging() {
    return merging;
  }

  public void startDueMerge() {
    if (merging || workers.isStopping()) {
      return;
    }
    Checkpoint checkpoint = store.getCheckpoint();
    List<Run> runs = findUsableRuns();
    if (runs != null) {
      int start = findMergeStart(runs);
      if (start < runs.size()) {
        startMergeIfItFits(checkpoint, start, sumSizes(runs.subList(start, runs.size())));
      }
    } else if (store.damage.isEmpty() && mayRebuild.getAsBoolean()) {
      startRebuildIfItFits(checkpoint.propertyRuns().reservedBytes());
    }
    // With a damaged chunk, the property runs may hold the last copy of some properties.
    if (!merging
        && hasObsoleteRun(checkpoint.propertyRuns().runs())
        && store.damage.isEmpty()
        && space.hasRoomFor(0)) {
      deleteRuns();
    }
  }

  private void startMergeIfItFits(Checkpoint checkpoint, int start, long expectedBytes) {
    if (space.hasRoomForPropertyRun(expectedBytes)) {
      List<Run> runs = checkpoint.propertyRuns().runs();
      List<Run> inputs = runs.subList(start, runs.size());
      merging = true;
      workers.submitTask(
          workers.maintenance,
          "merging property runs",
          () ->
              writeOutput(
                  checkpoint, inputs, start, () -> space.getExtraFreeBytes(sumSizes(inputs))),
          Runnable::run);
    }
  }

  private void startRebuildIfItFits(long reservedBytes) {
    if (reservedBytes > 0 ? space.hasRoomToRebuild() : !space.getSpace().isFull()) {
      merging = true;
      mayRebuild = () -> true;
      LongSupplier extraFreeBytes =
          reservedBytes > 0
              ? () -> space.getExtraFreeBytes(reservedBytes)
              : space::getFullThresholdBytes;
      compactor.searchRuns(
          checkpoint -> writeOutput(checkpoint, checkpoint.runs(), 0, extraFreeBytes),
          Runnable::run);
    }
  }

  /** Erases the runs when there is no room to merge them. Their rebuild reuses the space. */
  private void deleteRuns() {
    LOG.info("Rebuilding the property runs, since the disk has no room to merge them");
    merging = true;
    if (store.getCheckpoint().propertyRuns().complete()) {
      mayRebuild = () -> true;
    }
    store.updateCheckpoint(
        latest -> latest.withPropertyRuns(latest.propertyRuns().withoutRuns()),
        () -> store.runAfterDeletions(() -> merging = false));
  }

  private boolean hasObsoleteRun(List<Run> runs) {
    return runs.stream().anyMatch(run -> obsoleteNames.contains(run.name()));
  }

  /**
   * Returns the index of the oldest run that the later ones outgrow, if enough follow it and their
   * merge fits.
   */
  private int findMergeStart(List<Run> runs) {
    if (hasObsoleteRun(runs)) {
      return 0;
    }
    for (int start = 0; start + MIN_MERGED_RUNS <= runs.size(); start++) {
      long sizeBytes = runs.get(start).getSizeBytes();
      long laterBytes = sumSizes(runs.subList(start + 1, runs.size()));
      if (sizeBytes <= laterBytes && space.hasRoomForPropertyRun(sizeBytes + laterBytes)) {
        return start;
      }
    }
    return runs.size();
  }

  /**
   * Merges {@code inputs} on a worker, to replace the property runs of {@code checkpoint} from
   * index {@code start}. Returns what the loop is to do.
   */
  private Runnable writeOutput(
      Checkpoint checkpoint, List<Run> inputs, int start, LongSupplier extraFreeBytes)
      throws IOException {
    PropertyRunWriter writer = new PropertyRunWriter(store.directory, /* oldest= */ start == 0);
    MergeScan scan = new MergeScan(checkpoint.image(), inputs, workers, store.directory);
    scan.setExtraFreeBytes(extraFreeBytes);
    try {
      if (copyProperties(checkpoint.image(), scan, writer)) {
        List<Run> output = writer.finishRun();
        return () -> installOutput(start, checkpoint.propertyRuns().runs().size(), output);
      }
    } catch (DamagedChunkException e) {
      writer.deleteOutput();
      return () -> {
        merging = false;
        reportDamage(e);
      };
    } catch (IOException e) {
      store.directory.rethrowUnlessFull(e);
    }
    writer.deleteOutput();
    return () -> {
      merging = false;
      if (findUsableRuns() == null) {
        mayRebuild = space.createGrowthCondition();
      }
    };
  }

  /** Returns false if the disk lacks space, or the storage is closing. */
  private static boolean copyProperties(ServerImage image, MergeScan scan, PropertyRunWriter writer)
      throws IOException, DamagedChunkException {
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

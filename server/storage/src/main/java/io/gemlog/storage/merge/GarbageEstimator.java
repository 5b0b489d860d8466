package io.gemlog.storage.merge;

import io.gemlog.storage.ChunkId;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.run.Chunk;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.ResetTable;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunCursor;
import io.gemlog.storage.run.Summary;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Estimates how much of each run is obsolete without reading most blocks: the last keys of the
 * blocks are a sample of the changes, weighted by size. Runs on a worker.
 */
final class GarbageEstimator {

  /** One obsolete log of the minimum fraction of a section is sampled this many times. */
  private static final int SAMPLES_PER_FRACTION = 2;

  /** Deletes that are more changes apart are a negligible part of a run. */
  private static final int MAX_DELETE_DISTANCE = 64;

  private GarbageEstimator() {}

  /** Returns the runs of which at least {@code minObsoleteFraction} is obsolete. */
  static List<Compactor.Rewrite> findObsoleteRuns(
      Checkpoint checkpoint, double minObsoleteFraction) {
    List<Run> candidates =
        selectRuns(
                checkpoint, checkpoint.runs(), minObsoleteFraction, /* detectsTombstones= */ false)
            .stream()
            .map(Compactor.Rewrite::run)
            .toList();
    return candidates.isEmpty()
        ? List.of()
        : selectRuns(checkpoint, candidates, minObsoleteFraction, /* detectsTombstones= */ true);
  }

  /** {@code detectsTombstones} costs a read of each sampled block with an obsolete key. */
  private static List<Compactor.Rewrite> selectRuns(
      Checkpoint checkpoint,
      List<Run> runs,
      double minObsoleteFraction,
      boolean detectsTombstones) {
    int maxSampledChunks = (int) (SAMPLES_PER_FRACTION / minObsoleteFraction);
    Set<ChunkId> repairedChunks = Set.copyOf(checkpoint.image().repairedChunks());
    double[] liveBytes = new double[runs.size()];
    for (Map.Entry<Long, LiveRanges> replica : checkpoint.image().getLiveRanges().entrySet()) {
      long replicaId = replica.getKey();
      ResetTable resets = ResetTable.load(checkpoint.runs(), replicaId);
      for (int index = 0; index < runs.size(); index++) {
        Run.Section section = runs.get(index).footer().findSection(replicaId);
        if (section != null) {
          liveBytes[index] +=
              (section.sizeBytes() - sumRepairedBytes(runs.get(index), section, repairedChunks))
                  * estimateLiveFraction(
                      runs.get(index),
                      section,
                      replica.getValue(),
                      resets,
                      maxSampledChunks,
                      detectsTombstones);
          liveBytes[index] -=
              new PartialTrimEstimator(runs.get(index), section, resets)
                  .estimateTrimmedBytes(maxSampledChunks);
        }
      }
    }
    return IntStream.range(0, runs.size())
        .filter(
            i -> liveBytes[i] <= (1 - minObsoleteFraction) * runs.get(i).footer().extent.offset())
        .mapToObj(i -> new Compactor.Rewrite(runs.get(i), (long) Math.max(0, liveBytes[i])))
        .toList();
  }

  private static long sumRepairedBytes(Run run, Run.Section section, Set<ChunkId> repairedChunks) {
    if (repairedChunks.isEmpty()) {
      return 0;
    }
    return IntStream.range(0, section.chunks().size())
        .mapToObj(index -> new Chunk(run, section, index))
        .filter(chunk -> repairedChunks.contains(chunk.getId()))
        .mapToLong(Chunk::getSizeBytes)
        .sum();
  }

  private static double estimateLiveFraction(
      Run run,
      Run.Section section,
      LiveRanges ranges,
      ResetTable resets,
      int maxSampledChunks,
      boolean detectsTombstones) {
    if (resets.isEmpty() && ranges.listGapsIn(section).isEmpty()) {
      return 1;
    }
    double sampledBytes = 0;
    double liveBytes = 0;
    int chunkCount = section.chunks().size();
    for (int index = 0; index < chunkCount; index += Math.ceilDiv(chunkCount, maxSampledChunks)) {
      try {
        for (Summary block : new Chunk(run, section, index).readDirectory(/* cached= */ true)) {
          sampledBytes += block.extent().length();
          liveBytes +=
              !ranges.containsName(block.lastKey().name())
                      || isRemovable(block.lastKey(), run, section, resets, detectsTombstones)
                  ? 0
                  : block.extent().length();
        }
      } catch (IOException | DamagedChunkException _) {
        // The rewrite that this triggers reports the damage, or drops the chunk if it is repaired.
        return 0;
      }
    }
    return liveBytes / sampledBytes;
  }

  /** Only the block tells whether a change that a trim has kept for its properties has entries. */
  private static boolean isRemovable(
      StoreKey key, Run run, Run.Section section, ResetTable resets, boolean detectsTombstones)
      throws DamagedChunkException {
    boolean obsolete = resets.isObsolete(key, /* hasEntries= */ true);
    if (!resets.isTrimmed(key) || (obsolete && !detectsTombstones)) {
      return resets.isTrimmed(key);
    }
    RunCursor cursor = new RunCursor(run, section, RunCursor.Options.forSeeks(Set.of()));
    EncodedChange change = cursor.seek(other -> other.compareTo(key) < 0);
    if (change == null || !obsolete) {
      return change != null && change.entryCount() > 0;
    }
    return Tombstones.isDelete(change)
        ? precedesObsoleteDelete(key, cursor, resets)
        : !Tombstones.isTombstone(change);
  }

  /** Returns whether a merge keeps a later delete instead of the one at {@code cursor}. */
  private static boolean precedesObsoleteDelete(StoreKey key, RunCursor cursor, ResetTable resets)
      throws DamagedChunkException {
    for (int count = 0; count < MAX_DELETE_DISTANCE; count++) {
      EncodedChange later = cursor.next();
      if (later == null
          || !later.key().name().equals(key.name())
          || !resets.isObsolete(later.key(), later.entryCount() > 0)) {
        return false;
      }
      if (Tombstones.isDelete(later)) {
        return true;
      }
    }
    return false;
  }
}

package io.gemlog.storage;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Estimates how much of each run is obsolete without reading its blocks: the last keys of the
 * blocks are a sample of the changes, weighted by size. Runs on a worker.
 */
final class GarbageEstimator {
  private static final double MIN_OBSOLETE_FRACTION = 0.25;
  private static final int MAX_SAMPLED_CHUNKS = 8;

  private GarbageEstimator() {}

  /** Returns the names of the runs that are worth rewriting. */
  static List<String> findObsoleteRuns(Checkpoint checkpoint) {
    List<Run> runs = checkpoint.runs();
    double[] liveBytes = new double[runs.size()];
    for (long replicaId : checkpoint.image().getReplicaIds()) {
      ResetTable resets = ResetTable.load(runs, replicaId);
      for (int index = 0; index < runs.size(); index++) {
        Run.Section section = runs.get(index).sections().get(replicaId);
        if (section != null) {
          liveBytes[index] +=
              section.sizeBytes() * estimateLiveFraction(runs.get(index), section, resets);
        }
      }
    }
    return IntStream.range(0, runs.size())
        .filter(i -> liveBytes[i] <= (1 - MIN_OBSOLETE_FRACTION) * runs.get(i).footer().offset())
        .mapToObj(i -> runs.get(i).name())
        .toList();
  }

  private static double estimateLiveFraction(Run run, Run.Section section, ResetTable resets) {
    if (resets.isEmpty()) {
      return 1;
    }
    double sampledBytes = 0;
    double liveBytes = 0;
    int chunkCount = section.chunks().size();
    for (int index = 0; index < chunkCount; index += Math.ceilDiv(chunkCount, MAX_SAMPLED_CHUNKS)) {
      try {
        for (Summary block : new Chunk(run, section, index).readDirectory()) {
          sampledBytes += block.extent().length();
          liveBytes += resets.isObsolete(block.lastKey(), true) ? 0 : block.extent().length();
        }
      } catch (IOException _) {
        // The rewrite that this triggers reports the damage, or drops the chunk if it is repaired.
        return 0;
      }
    }
    return liveBytes / sampledBytes;
  }
}

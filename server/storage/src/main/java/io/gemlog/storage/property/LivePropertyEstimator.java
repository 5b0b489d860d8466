package io.gemlog.storage.property;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.merge.LiveRanges;
import io.gemlog.storage.run.Chunk;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunCursor;
import io.gemlog.storage.run.Summary;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Estimates the output of a merge of all property runs. The last logs of the chunks at evenly
 * spaced offsets are a sample of the patches, weighted by size. Runs on a worker.
 */
final class LivePropertyEstimator {
  private static final int SAMPLE_COUNT = 200;

  private LivePropertyEstimator() {}

  static long estimateLiveBytes(Checkpoint checkpoint) throws DamagedChunkException {
    List<Run> runs = checkpoint.propertyRuns().runs();
    Map<Long, LiveRanges> liveRanges = checkpoint.image().getLiveRanges();
    double liveBytes = PropertyRuns.sumSizes(runs);
    long bytesPerSample = PropertyRuns.sumSizes(runs) / SAMPLE_COUNT;
    long unsampledBytes = 0;
    for (Run run : runs) {
      long offset = 0;
      for (Chunk chunk : run.getChunks()) {
        Summary summary = chunk.getSummary();
        unsampledBytes += summary.extent().getEndOffset() - offset;
        offset = summary.extent().getEndOffset();
        if (unsampledBytes >= bytesPerSample) {
          long replicaId = chunk.section().replicaId();
          LiveRanges ranges = liveRanges.get(replicaId);
          double liveFraction =
              ranges != null && ranges.containsName(summary.lastKey().name())
                  ? readLiveFraction(runs, replicaId, summary.lastKey().name())
                  : 0;
          liveBytes -= unsampledBytes * (1 - liveFraction);
          unsampledBytes = 0;
        }
      }
    }
    return (long) liveBytes;
  }

  /** Returns the size of a log's properties as a fraction of that of its patches. */
  private static double readLiveFraction(List<Run> runs, long replicaId, LogName name)
      throws DamagedChunkException {
    PropertyPatch merged = PropertyPatch.REMOVE_ALL;
    long patchBytes = 0;
    RunCursor.Options options = RunCursor.Options.forSeeks(Set.of());
    for (RunCursor cursor : RunCursor.openCursors(runs, replicaId, options)) {
      for (EncodedChange encoded = cursor.seek(key -> key.name().compareTo(name) < 0);
          encoded != null && encoded.key().name().equals(name);
          encoded = cursor.next()) {
        LogChange change = encoded.decodeChange();
        merged = merged.addChange(change);
        patchBytes += PropertyPatch.NONE.addChange(change).properties().estimateBytes();
      }
      options.buffers().releaseArrays();
    }
    return patchBytes == 0
        ? 0
        : Math.min(1, (double) merged.properties().estimateBytes() / patchBytes);
  }
}

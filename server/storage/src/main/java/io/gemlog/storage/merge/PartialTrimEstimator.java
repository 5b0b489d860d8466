package io.gemlog.storage.merge;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.run.Chunk;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.ResetTable;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunCursor;
import io.gemlog.storage.run.Summary;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * Estimates the size of the trimmed entries in a section's partly trimmed batches. No directory
 * shows whether a rewrite has already removed them, so it reads a sample of the blocks. Runs on a
 * worker.
 */
record PartialTrimEstimator(Run run, Run.Section section, ResetTable resets) {
  /**
   * Samples those of {@code sampleCount} evenly spaced offsets of the run that are in the section.
   */
  double estimateTrimmedBytes(int sampleCount) {
    if (resets.isEmpty()) {
      return 0;
    }
    double bytesPerSample = (double) run.footer().extent.offset() / sampleCount;
    long endOffset = section.resets().getEndOffset();
    double trimmedBytes = 0;
    for (int index = 0; index < sampleCount; index++) {
      long offset = (long) ((index + 0.5) * bytesPerSample);
      if (offset >= endOffset - section.sizeBytes() && offset < endOffset) {
        try {
          trimmedBytes += bytesPerSample * readTrimmedFraction(offset);
        } catch (IOException | DamagedChunkException _) {
          // A damaged block counts as live. The scrub or a query reports it.
        }
      }
    }
    return trimmedBytes;
  }

  /** Returns the fraction for the last change of the block at {@code offset}, or 0 without one. */
  private double readTrimmedFraction(long offset) throws IOException, DamagedChunkException {
    List<Summary> chunks = section.chunks();
    int chunkIndex = findFirstEndingAfter(chunks, offset);
    if (chunkIndex == chunks.size()) {
      return 0;
    }
    List<Summary> blocks = new Chunk(run, section, chunkIndex).readDirectory(/* cached= */ true);
    int blockIndex = findFirstEndingAfter(blocks, offset);
    if (blockIndex == blocks.size()) {
      return 0;
    }
    StoreKey key = blocks.get(blockIndex).lastKey();
    boolean followsLiveChange =
        blockIndex > 0
            ? isLiveChangeOfLog(blocks.get(blockIndex - 1).lastKey(), key.name())
            : chunkIndex > 0 && isLiveChangeOfLog(chunks.get(chunkIndex - 1).lastKey(), key.name());
    if (followsLiveChange || !resets.hasReset(key.name()) || resets.isTrimmed(key)) {
      return 0;
    }
    EncodedChange change =
        new RunCursor(run, section, RunCursor.Options.forSeeks(Set.of()))
            .seek(other -> other.compareTo(key) < 0);
    return change == null || resets.countTrimmedEntries(change) == 0
        ? 0
        : 1 - (double) resets.removeTrimmedEntries(change).length() / change.length();
  }

  private boolean isLiveChangeOfLog(StoreKey key, LogName name) {
    return key.name().equals(name) && !resets.isTrimmed(key);
  }

  private static int findFirstEndingAfter(List<Summary> summaries, long offset) {
    return BinarySearch.findBoundary(
        0, summaries.size(), index -> summaries.get(index).extent().getEndOffset() <= offset);
  }
}

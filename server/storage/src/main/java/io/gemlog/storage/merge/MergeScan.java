package io.gemlog.storage.merge;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.MergingCursor;
import io.gemlog.storage.checkpoint.ServerImage;
import io.gemlog.storage.io.BackgroundPacer;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Workers;
import io.gemlog.storage.run.BlockBuffers;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunCursor;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Reads the changes of some runs that a shard still holds, at the pace of background work. Owned by
 * one worker.
 */
public final class MergeScan {
  /** Merging a change takes about as long as copying this many bytes of its body. */
  private static final int HEADER_COST_BYTES = 32;

  /** What the cursors of all inputs read ahead together. */
  private static final int READ_AHEAD_BYTES = 4 << 20;

  /** Receives the changes of a replica in key order. */
  public interface Output {
    void addChange(EncodedChange change) throws IOException;

    /** Receives the name of a change that is omitted, since its shard was dropped. */
    default void omitChange(LogName name) {}
  }

  private final Map<Long, LiveRanges> liveRanges;
  private final List<Run> inputs;
  private final Workers workers;
  private final DataDirectory directory;
  private final RunCursor.Options options;
  private LongSupplier extraFreeBytes = () -> 0;
  private long uncheckedBytes;

  public MergeScan(ServerImage image, List<Run> inputs, Workers workers, DataDirectory directory) {
    liveRanges = image.getLiveRanges();
    this.inputs = inputs;
    this.workers = workers;
    this.directory = directory;
    options =
        new RunCursor.Options(
            new HashSet<>(image.repairedChunks()),
            _ -> true,
            new BlockBuffers(),
            Math.ceilDiv(READ_AHEAD_BYTES, Math.max(1, inputs.size())));
  }

  /** Makes the scan stop while that many more bytes are free than other background work leaves. */
  public void setExtraFreeBytes(LongSupplier extraFreeBytes) {
    this.extraFreeBytes = extraFreeBytes;
  }

  /** Returns false if it stopped early, because the disk lacks space or the storage is closing. */
  public boolean readSection(long replicaId, Output output)
      throws IOException, DamagedChunkException {
    LiveRanges ranges = requireNonNull(liveRanges.get(replicaId));
    ChangeCursor cursor = new MergingCursor(RunCursor.openCursors(inputs, replicaId, options));
    for (EncodedChange change = cursor.seekFirst(); change != null; change = cursor.next()) {
      if (ranges.containsName(change.key().name())) {
        output.addChange(change);
      } else {
        output.omitChange(change.key().name());
      }
      uncheckedBytes += change.length() + HEADER_COST_BYTES;
      if (uncheckedBytes >= BackgroundPacer.STEP_BYTES) {
        uncheckedBytes = 0;
        workers.pacer.paceMerge();
        if (workers.isStopping()
            || !directory.hasSpace(BackgroundPacer.STEP_BYTES + extraFreeBytes.getAsLong())) {
          return false;
        }
      }
    }
    options.buffers().releaseArrays();
    return true;
  }
}

package io.gemlog.storage;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;

/** One compaction: copies the changes of some runs that are not obsolete. Runs on a worker. */
record RunMerge(Checkpoint checkpoint, List<Run> inputs, Workers workers) {
  /** How a merge ended. Only a written run leaves a file. */
  sealed interface Outcome {
    record Written(Run output) implements Outcome {}

    record Damaged(DamagedChunkException damage) implements Outcome {}

    /** The disk lacks space for the output, or the storage is closing. */
    record Abandoned() implements Outcome {}
  }

  Outcome writeOutput(DataDirectory directory, long blockBytes) throws IOException {
    RunWriter writer = new RunWriter(directory, new RunWriter.Options(blockBytes));
    Outcome outcome;
    try {
      outcome = copySections(directory, writer);
    } catch (DamagedChunkException e) {
      outcome = new Outcome.Damaged(e);
    }
    if (!(outcome instanceof Outcome.Written)) {
      directory.deleteFile(writer.getName());
    }
    return outcome;
  }

  private Outcome copySections(DataDirectory directory, RunWriter writer)
      throws IOException, DamagedChunkException {
    // A merge is optional, so it must not push a disk into its reserve and fail a flush.
    long inputBytes = inputs.stream().mapToLong(Run::getSizeBytes).sum();
    if (inputs.size() > 1 && !directory.hasSpace(2 * inputBytes)) {
      return new Outcome.Abandoned();
    }
    long uncheckedBytes = 0;
    RunCursor.Options options =
        new RunCursor.Options(
            new HashSet<>(checkpoint.image().repairedChunks()),
            _ -> true,
            new BlockBuffers(),
            RunCursor.MAX_READ_AHEAD_BYTES);
    for (long replicaId : checkpoint.image().getReplicaIds()) {
      ChangeCursor cursor = new MergingCursor(RunCursor.openCursors(inputs, replicaId, options));
      ResetTable resets = ResetTable.load(checkpoint.runs(), replicaId);
      for (EncodedChange change = cursor.seekFirst(); change != null; change = cursor.next()) {
        if (!resets.isObsolete(change.key(), change.entryCount() > 0)) {
          writer.addChange(change);
        }
        uncheckedBytes += change.length();
        if (uncheckedBytes >= BackgroundPacer.STEP_BYTES) {
          uncheckedBytes = 0;
          workers.pacer.paceMerge();
          if (workers.isStopping() || !directory.hasSpace(BackgroundPacer.STEP_BYTES)) {
            return new Outcome.Abandoned();
          }
        }
      }
      writer.finishSection(replicaId);
      options.buffers().releaseArrays();
    }
    return new Outcome.Written(
        writer.finishRun(inputs.getFirst().level() + (inputs.size() > 1 ? 1 : 0)));
  }
}

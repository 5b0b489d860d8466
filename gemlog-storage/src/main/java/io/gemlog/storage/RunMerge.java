package io.gemlog.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
    Map<String, RunCursor> scans = new HashMap<>();
    for (long replicaId : checkpoint.image().getReplicaIds()) {
      ChangeCursor cursor = openCursor(replicaId, scans);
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
    }
    return new Outcome.Written(
        writer.finishRun(inputs.getFirst().level() + (inputs.size() > 1 ? 1 : 0)));
  }

  /** Replaces the cursors in {@code scans}, by run name, so that each run needs one buffer. */
  private ChangeCursor openCursor(long replicaId, Map<String, RunCursor> scans) {
    Set<Chunk.Id> repairedChunks = new HashSet<>(checkpoint.image().repairedChunks());
    List<RunCursor> cursors = new ArrayList<>();
    for (Run run : inputs) {
      Run.Section section = run.sections().get(replicaId);
      if (section != null) {
        cursors.add(RunCursor.openScan(run, section, repairedChunks, scans.get(run.name())));
        scans.put(run.name(), cursors.getLast());
      }
    }
    return new MergingCursor(cursors);
  }
}

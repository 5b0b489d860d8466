package io.gemlog.storage;

import java.io.IOException;
import java.util.List;

/** One compaction: copies the changes of some runs that are not obsolete. Runs on a worker. */
record RunMerge(Checkpoint checkpoint, List<Run> inputs, int outputLevel, Workers workers) {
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
    } catch (IOException e) {
      directory.rethrowUnlessFull(e);
      outcome = new Outcome.Abandoned();
    }
    if (!(outcome instanceof Outcome.Written)) {
      directory.deleteFile(writer.getName());
    }
    return outcome;
  }

  private Outcome copySections(DataDirectory directory, RunWriter writer)
      throws IOException, DamagedChunkException {
    MergeScan scan = new MergeScan(checkpoint.image(), inputs, workers, directory);
    Tombstones tombstones = new Tombstones(writer);
    for (long replicaId : checkpoint.image().getReplicaIds()) {
      ResetTable resets = ResetTable.load(checkpoint.runs(), replicaId);
      MergeScan.Output output =
          change -> {
            if (resets.isObsolete(change.key(), change.entryCount() > 0)) {
              tombstones.addObsoleteChange(change);
            } else {
              tombstones.writeTombstones();
              writer.addChange(resets.removeTrimmedEntries(change));
            }
          };
      if (!scan.readSection(replicaId, output)) {
        return new Outcome.Abandoned();
      }
      tombstones.writeTombstones();
      writer.finishSection(replicaId);
    }
    return new Outcome.Written(writer.finishRun(outputLevel));
  }
}

package io.gemlog.storage.merge;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.index.DroppedLogs;
import io.gemlog.storage.index.IndexFile;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Workers;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.ResetTable;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One compaction: copies the changes of some runs that are not obsolete. Runs on a worker. */
record RunMerge(
    Checkpoint checkpoint,
    List<Run> inputs,
    int outputLevel,
    Workers workers,
    DroppedLogs droppedLogs) {
  /** How a merge ended. Only a written run leaves a file. */
  sealed interface Outcome {
    /** {@code removals} takes the {@link DroppedLogs} out of the stored index. */
    record Written(Run output, @Nullable IndexFile removals) implements Outcome {}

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
          new MergeScan.Output() {
            @Override
            public void addChange(EncodedChange change) throws IOException {
              if (resets.isObsolete(change.key(), change.entryCount() > 0)) {
                tombstones.addObsoleteChange(change, resets.precedesRetainedEntries(change.key()));
              } else {
                tombstones.writeTombstones();
                writer.addChange(resets.removeTrimmedEntries(change));
              }
            }

            @Override
            public void omitChange(LogName name) {
              droppedLogs.addLog(replicaId, name);
            }
          };
      if (!scan.readSection(replicaId, output)) {
        return new Outcome.Abandoned();
      }
      tombstones.writeTombstones();
      writer.finishSection(replicaId);
    }
    return new Outcome.Written(
        writer.finishRun(outputLevel), droppedLogs.writeIndexFile(directory));
  }
}

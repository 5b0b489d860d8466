package io.gemlog.storage.merge;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.ResetTable;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunCursor;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Finds every run with an entry that is trimmed, deleted or of a dropped replica. Such entries come
 * first among those of their log, so it reads only the start of each log that has a reset. Runs on
 * a worker.
 */
final class ErasureSearch {
  private final Map<String, Run> runsByName = new LinkedHashMap<>();
  private boolean complete = true;

  ErasureSearch(Checkpoint checkpoint, BooleanSupplier isStopping) {
    Set<Long> replicaIds = checkpoint.image().getReplicaIds();
    for (Run run : checkpoint.runs()) {
      if (!replicaIds.containsAll(run.footer().getReplicaIds())
          || checkpoint.image().repairedChunks().stream()
              .anyMatch(id -> id.runName().equals(run.name()))) {
        runsByName.put(run.name(), run);
      }
    }
    for (Map.Entry<Long, LiveRanges> replica : checkpoint.image().getLiveRanges().entrySet()) {
      long replicaId = replica.getKey();
      ResetTable resets = ResetTable.load(checkpoint.runs(), replicaId);
      resets.getUnreadableRuns().forEach(run -> runsByName.put(run.name(), run));
      Iterable<LogName> names = resets.getSortedNames();
      for (Run run : checkpoint.runs()) {
        Run.Section section = run.footer().findSection(replicaId);
        if (section != null
            && !runsByName.containsKey(run.name())
            && !isStopping.getAsBoolean()
            && (mayHaveDroppedShard(run, section, replica.getValue())
                || mayHaveRemovedData(run, section, resets, names))) {
          runsByName.put(run.name(), run);
        }
      }
      complete &= resets.getUnreadableRuns().isEmpty() && !isStopping.getAsBoolean();
    }
  }

  Map<String, Run> getRunsByName() {
    return runsByName;
  }

  /** Returns false if another search must follow the rewrite of the runs that this one found. */
  boolean isComplete() {
    return complete;
  }

  private static boolean mayHaveDroppedShard(Run run, Run.Section section, LiveRanges ranges) {
    RunCursor cursor = new RunCursor(run, section, RunCursor.Options.forSeeks(Set.of()));
    try {
      for (HashRange gap : ranges.listGapsIn(section)) {
        EncodedChange change = cursor.seek(key -> key.name().getRoutingHash() < gap.start());
        if (change != null && gap.containsName(change.key().name())) {
          return true;
        }
      }
      return false;
    } catch (DamagedChunkException _) {
      return true;
    }
  }

  private static boolean mayHaveRemovedData(
      Run run, Run.Section section, ResetTable resets, Iterable<LogName> names) {
    RunCursor cursor = new RunCursor(run, section, RunCursor.Options.forSeeks(Set.of()));
    try {
      for (LogName name : names) {
        EncodedChange change = cursor.seek(key -> key.name().compareTo(name) < 0);
        while (change != null && change.key().name().equals(name)) {
          boolean hasEntries = change.entryCount() > 0;
          if (resets.countTrimmedEntries(change) > 0
              || (resets.isObsolete(change.key(), hasEntries) && !Tombstones.isTombstone(change))) {
            return true;
          }
          change = hasEntries ? null : cursor.next();
        }
      }
      return false;
    } catch (DamagedChunkException _) {
      // The rewrite reports the damage, and is repeated after the repair.
      return true;
    }
  }
}

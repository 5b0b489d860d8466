package io.gemlog.storage.merge;

import io.gemlog.storage.run.Run;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Selects the runs to merge. Writes alone merge each full level, which rewrites the data seldom.
 * Reads that cross runs merge those too, once their seeks have cost as much as the merge will. See
 * journal/cold-opens.md.
 */
record MergePolicy(int fanIn) {
  /** The bytes whose merge is worth as much as one seek of a client's read. */
  private static final long SEEK_COST_BYTES = 64 << 10;

  /** The cost of any merge, for its syncs and its checkpoint. */
  private static final long FIXED_COST_BYTES = 1 << 20;

  private static final int MAX_READ_MERGE_RUNS = 64;

  /** A merge that is due once its {@code urgency} is 1. At 2, as much work again has accrued. */
  record Merge(List<Run> inputs, int outputLevel, double urgency) {
    static final Merge NONE = new Merge(List.of(), 0, 0);

    static Merge ofRewrite(Run run) {
      return new Merge(List.of(run), run.footer().level, 1);
    }

    boolean isDue() {
      return urgency >= 1;
    }
  }

  /** Returns a merge of at most {@code maxBytes} of {@code runs}, which are oldest first. */
  Merge selectMerge(List<Run> runs, long maxBytes) {
    Merge levelMerge = selectFullLevel(runs, maxBytes);
    Merge readMerge = selectCrossedRuns(runs, maxBytes);
    return readMerge.urgency > levelMerge.urgency ? readMerge : levelMerge;
  }

  /** Selects the oldest runs of the lowest full level, with the urgency of the fullest. */
  private Merge selectFullLevel(List<Run> runs, long maxBytes) {
    Collection<List<Run>> levels =
        runs.stream()
            .filter(run -> run.getSizeBytes() <= maxBytes / 2)
            .collect(
                Collectors.groupingBy(run -> run.footer().level, TreeMap::new, Collectors.toList()))
            .values();
    int maxRunCount = levels.stream().mapToInt(List::size).max().orElse(0);
    for (List<Run> level : levels) {
      if (level.size() >= fanIn) {
        List<Run> inputs = new ArrayList<>(level.subList(0, fanIn));
        while (inputs.stream().mapToLong(Run::getSizeBytes).sum() > maxBytes) {
          inputs.removeLast();
        }
        return new Merge(
            inputs, inputs.getFirst().footer().level + 1, (double) maxRunCount / fanIn);
      }
    }
    return Merge.NONE;
  }

  /**
   * Selects the consecutive runs whose seeks most exceed their cost. They extend as far as possible
   * towards the newest, since a read may have come from any newer run. The output keeps the level
   * of the oldest.
   */
  private static Merge selectCrossedRuns(List<Run> runs, long maxBytes) {
    Merge best = Merge.NONE;
    long bestGainBytes = 0;
    for (int start = 0; start < runs.size(); start++) {
      long sizeBytes = runs.get(start).getSizeBytes();
      long seekBytes = 0;
      int end = start + 1;
      for (;
          end < Math.min(runs.size(), start + MAX_READ_MERGE_RUNS)
              && sizeBytes + runs.get(end).getSizeBytes() <= maxBytes;
          end++) {
        sizeBytes += runs.get(end).getSizeBytes();
        seekBytes += SEEK_COST_BYTES * runs.get(end - 1).extraSeekCount().get();
      }
      long costBytes = sizeBytes + FIXED_COST_BYTES;
      if (seekBytes - costBytes > bestGainBytes) {
        bestGainBytes = seekBytes - costBytes;
        best =
            new Merge(
                runs.subList(start, end),
                runs.get(start).footer().level,
                (double) seekBytes / costBytes);
      }
    }
    return best;
  }
}

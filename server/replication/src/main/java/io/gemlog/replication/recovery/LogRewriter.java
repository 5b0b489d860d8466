package io.gemlog.replication.recovery;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.LostEntries;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes the surviving changes of a damaged replica to an empty one, log by log, and marks the
 * missing entries as lost. The damaged replica's index says which entries each log had. An append
 * that may fill such a gap goes to an unconfirmed log. Owned by the loop.
 */
public final class LogRewriter {
  private final ShardStorage damaged;
  private final ShardStorage copy;
  private final Seal seal;
  private final long sealSequence;

  /** The appends of other servers without a proof of their commit, for the unfinished logs. */
  private final NavigableMap<LogName, NavigableMap<Position, LogChange.Append>> candidatesByLog =
      new TreeMap<>();

  /** The gaps of the current log. */
  private final List<LostEntries> gaps = new ArrayList<>();

  /**
   * {@code damaged} must be at a new seal, so that no change has either of its last two sequences.
   */
  public LogRewriter(ShardStorage damaged, ShardStorage copy, Seal seal) {
    this.seal = seal;
    this.damaged = damaged;
    this.copy = copy;
    this.sealSequence = seal.position().sequence();
    copy.beginTransfer(damaged.takeSnapshot());
  }

  /** Takes a record of a damaged range, before {@link #finishEntries} for its log. */
  public void addUnconfirmedRecord(ShardRecord record) {
    if (record.change() instanceof LogChange.Append append) {
      candidatesByLog
          .computeIfAbsent(append.name(), _ -> new TreeMap<>())
          .put(record.getPosition(), append);
    }
  }

  /** Returns a log with unconfirmed records that still needs {@link #finishEntries}, or null. */
  public @Nullable LogName findUnfinishedLog() {
    return candidatesByLog.isEmpty() ? null : candidatesByLog.firstKey();
  }

  /** Takes the next change of its log. Earlier marks are omitted, since their gaps get new ones. */
  public void addChange(StoredChange stored) {
    LogChange change = stored.change();
    if (!(change instanceof LogChange.Append append && append.marksLostEntries())) {
      markLostEntries(change.name(), change.getPreviousEntryNumber(), stored.sequence());
      storeChange(stored.sequence(), change);
    }
  }

  /** Follows the last change of a log, and returns whether the log needs {@link #resetState}. */
  public boolean finishEntries(LogName name) {
    LogState expected = damaged.getLogState(name);
    markLostEntries(name, expected.lastEntryNumber(), sealSequence);
    storeUnconfirmedAppends(name);
    return PropertySummary.isPartial(expected.properties())
        || !copy.getLogState(name).equals(expected);
  }

  /** Repeats the effect of any lost trim, delete or property update. */
  public void resetState(LogName name, LogProperties properties) {
    storeChange(
        sealSequence,
        new LogChange.Reset(name, damaged.getLogState(name).withProperties(properties)));
  }

  private void markLostEntries(LogName name, long lastEntryNumber, long nextSequence) {
    long firstEntryNumber =
        Math.max(
            copy.getLogState(name).lastEntryNumber() + 1,
            damaged.getLogState(name).firstEntryNumber());
    if (firstEntryNumber <= lastEntryNumber) {
      gaps.add(new LostEntries(firstEntryNumber, lastEntryNumber));
      storeChange(nextSequence - 1, gaps.getLast().toChange(name));
    }
  }

  private void storeUnconfirmedAppends(LogName name) {
    NavigableMap<Position, LogChange.Append> candidates = candidatesByLog.remove(name);
    if (candidates != null) {
      UnconfirmedLogWriter writer = new UnconfirmedLogWriter(seal, damaged, copy, name);
      candidates.values().stream().filter(this::overlapsGap).forEach(writer::storeAppend);
    }
    gaps.clear();
  }

  private boolean overlapsGap(LogChange.Append append) {
    return gaps.stream()
        .anyMatch(
            gap ->
                append.firstEntryNumber() <= gap.lastEntryNumber()
                    && append.getLastEntryNumber() >= gap.firstEntryNumber());
  }

  private void storeChange(long sequence, LogChange change) {
    SalvageMerge.storeChange(copy, sequence, change);
  }
}

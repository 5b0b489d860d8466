package io.gemlog.replication.recovery;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.LostEntries;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ShardStorage;
import java.util.List;

/**
 * Writes the surviving changes of a damaged replica to an empty one, log by log, and marks the
 * missing entries as lost. The damaged replica's index says which entries each log had. Owned by
 * the loop.
 */
public final class LogRewriter {
  private final ShardStorage damaged;
  private final ShardStorage copy;
  private final long sealSequence;

  /**
   * {@code damaged} must be at a new seal, so that no change has either of its last two sequences.
   */
  public LogRewriter(ShardStorage damaged, ShardStorage copy) {
    this.damaged = damaged;
    this.copy = copy;
    this.sealSequence = damaged.getCommitSequence();
    copy.beginTransfer(damaged.takeSnapshot());
  }

  /** Takes the next change of its log. Earlier marks are omitted, since their gaps get new ones. */
  public void addChange(StoredChange stored) {
    LogChange change = stored.change();
    if (!(change instanceof LogChange.Append append && append.marksLostEntries())) {
      markLostEntries(
          change.name(), SalvageMerge.getPreviousEntryNumber(change), stored.sequence());
      storeChange(stored.sequence(), change);
    }
  }

  /** Follows the last change of a log, and returns whether the log needs {@link #resetState}. */
  public boolean finishEntries(LogName name) {
    LogState expected = damaged.getLogState(name);
    markLostEntries(name, expected.lastEntryNumber(), sealSequence);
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
      storeChange(
          nextSequence - 1, new LostEntries(firstEntryNumber, lastEntryNumber).toChange(name));
    }
  }

  private void storeChange(long sequence, LogChange change) {
    copy.addTransferPage(
        new ChangePage(List.of(new StoredChange(sequence, change)), /* last= */ false));
  }
}

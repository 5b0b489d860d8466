package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteCondition.Existence;
import io.gemlog.protocol.message.ClientMessage.Subscribe.Observation;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ShardStorage;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * Searches the stored changes of a log for one that violated the condition of a subscription while
 * that was interrupted. The current state shows no violation that a later change has undone. Owned
 * by the loop.
 */
final class MissedViolationSearch {
  private static final int PAGE_BYTES = 64 << 10;

  private final ShardStorage storage;
  private final LogName name;
  private final boolean requiresAbsence;
  private final long observedEntryNumber;

  /** The sequence of the latest delivery's mark, through which the condition was tested. */
  private final long markSequence;

  /** Whether only a delete can violate the condition temporarily. */
  private final boolean deletesOnly;

  /** No violation lies between the observation and this sequence. */
  private long searchedSequence;

  /** The log's sequence at the first page. The subscription's feed tests all later changes. */
  private long endSequence = Long.MAX_VALUE;

  private boolean finished;
  private boolean missedErasedUpdates;

  /** Whether a missed property update has no retained entry, so that a reset makes it obsolete. */
  private boolean missedErasableUpdate;

  MissedViolationSearch(
      ShardStorage storage, LogName name, WriteCondition condition, Observation observation) {
    this.storage = storage;
    this.name = name;
    this.requiresAbsence = condition.existence() == Existence.ABSENT;
    this.deletesOnly =
        condition.existence() == Existence.PRESENT && condition.expectedProperties().isEmpty();
    this.observedEntryNumber = observation.lastEntryNumber();
    this.searchedSequence = observation.sequence();
    this.markSequence = observation.sequence() + 1;
  }

  /** Returns whether {@code condition} can become false and then true again. */
  static boolean isRestorable(WriteCondition condition) {
    return condition.existence() != Existence.ANY || !condition.expectedProperties().isEmpty();
  }

  /**
   * Returns whether a violation remains possible although the current state satisfies the
   * condition. That takes two changes, and a delete would have removed the observed entry.
   */
  boolean isNeeded() {
    return !finished
        && storage.getLogSequence(name) - 1 > searchedSequence
        && (!deletesOnly || storage.getLogState(name).firstEntryNumber() > observedEntryNumber);
  }

  /** Returns whether a compaction may have dropped missed updates that violated the condition. */
  boolean isInconclusive() {
    return missedErasedUpdates && !deletesOnly;
  }

  /**
   * Searches the next changes, and passes the state after the first violation among them, if any.
   * Only the existence and the last entry number of these states are valid.
   */
  void readPage(
      BiPredicate<LogChange, LogState> isViolation,
      ShardStorage.Callback<Optional<LogState>> callback) {
    endSequence = Math.min(endSequence, storage.getLogSequence(name));
    ChangeRange range =
        new ChangeRange(
            searchedSequence,
            endSequence,
            new ChangeKey(name, searchedSequence),
            new ChangeKey(name, endSequence));
    long firstEntryNumber = storage.getLogState(name).firstEntryNumber();
    storage.readChanges(
        range,
        PAGE_BYTES,
        callback.withResultHandler(
            page -> callback.onResult(searchPage(page, isViolation, firstEntryNumber))));
  }

  private Optional<LogState> searchPage(
      ChangePage page, BiPredicate<LogChange, LogState> isViolation, long firstEntryNumber) {
    finished = page.last();
    for (StoredChange stored : page.changes()) {
      searchedSequence = stored.sequence();
      LogState state = stored.change().applyTo(LogState.NEVER_WRITTEN);
      // Even a delete shows that the log existed.
      if (requiresAbsence || isViolation.test(stored.change(), state)) {
        return Optional.of(state);
      }
      if (stored.sequence() > markSequence) {
        recordMissedChange(stored.change(), firstEntryNumber);
      }
      // No delete follows an entry that the log retains.
      finished |=
          deletesOnly
              && stored.change() instanceof LogChange.Append append
              && append.getLastEntryNumber() >= firstEntryNumber;
    }
    return Optional.empty();
  }

  /**
   * An obsolete update counts as a tombstone if missed changes were copied: their source may have
   * merged earlier updates into its tombstone of this one, which the copy did not include.
   */
  private void recordMissedChange(LogChange change, long firstEntryNumber) {
    if (change instanceof LogChange.Append append) {
      missedErasedUpdates |= append.marksErasedUpdates();
      missedErasableUpdate |=
          !append.propertyUpdates().isEmpty()
              && (append.entries().count() == 0 || append.getLastEntryNumber() < firstEntryNumber);
    } else if (change instanceof LogChange.Reset) {
      missedErasedUpdates |= missedErasableUpdate && storage.getMaxCopiedSequence() > markSequence;
    }
  }
}

package io.gemlog.server;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.UnconfirmedLogNames;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.LostEntries;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.ShardStorage;
import java.util.List;

/**
 * What a salvage means for the logs of its shard. A log that has not changed since may lack its
 * last entries, and an unused name may be that of a lost log. Such names are <i>sealed</i>.
 *
 * <p>Once an operator has accepted the loss, a name without a surviving log counts as deleted, at
 * an entry number above any that was issued. A surviving log becomes such a name when it is
 * deleted. Owned by the loop.
 */
public final class SealedLogs {
  private final EventLoop loop;
  private final ShardStorage storage;
  private final RecoveryHistory recoveries;
  private final int salvageCount;
  private final long sealSequence;
  private final boolean lossAccepted;
  private final UnconfirmedLogs unconfirmedLogs;

  SealedLogs(EventLoop loop, ShardStorage storage, RecoveryHistory recoveries, int maxShardCount) {
    this.loop = loop;
    this.storage = storage;
    this.recoveries = recoveries;
    this.salvageCount = recoveries.getSalvages().size();
    this.sealSequence = recoveries.getSeal().sequence();
    this.lossAccepted = !recoveries.isSealed();
    this.unconfirmedLogs = new UnconfirmedLogs(storage, salvageCount, maxShardCount);
  }

  public boolean isSealed(LogName name) {
    return predatesSeal(name) && (!lossAccepted || getStoredState(name).exists());
  }

  /** A salvage cannot tell whether it lost a fork's publication, and the copy may be partial. */
  private LogState getStoredState(LogName name) {
    return ForkProperties.hideIfStaged(storage.getLogState(name));
  }

  /** Returns whether the storage has a staged log whose name counts as deleted after a loss. */
  boolean hasLostStagedLog(LogName name) {
    return isDeletedByLoss(name) && storage.getLogState(name).exists();
  }

  /** Returns whether an accepted loss has replaced the stored state, with all its properties. */
  boolean isDeletedByLoss(LogName name) {
    return predatesSeal(name) && !isSealed(name);
  }

  /** Returns whether a listing may lack logs whose loss no operator has accepted. */
  boolean hasUnacceptedLoss() {
    return !lossAccepted;
  }

  /** Returns whether a salvage may have dropped or added changes at or before {@code mark}. */
  boolean isSalvagedAfter(HistoryMark mark) {
    return recoveries.getSeal().isAfter(mark.getPosition());
  }

  /** Returns the committed state that clients see. */
  public LogState getLogState(LogName name) {
    return ForkProperties.hideIfStaged(getStateWithStaging(name));
  }

  /** Returns the committed state that the primary sees, which may be that of a staged fork. */
  LogState getStateWithStaging(LogName name) {
    if (isDeletedByLoss(name)) {
      return getDeletedState(name);
    }
    // A delete of format 2 has stored no createdAfter.
    LogState state = storage.getLogState(name);
    return state.exists()
            || state.lastEntryNumber() == 0
            || ForkProperties.isStaged(state.properties())
        ? state
        : state.toDeleted().withProperties(state.properties());
  }

  /**
   * Reads the first consecutive entries of a sealed log that survive from {@code fromEntryNumber}
   * on.
   */
  public void readSurviving(
      LogName name,
      long fromEntryNumber,
      int maxEntries,
      int maxBytes,
      ShardStorage.Callback<List<Entry>> callback) {
    LogState state = getStoredState(name);
    long from = Math.max(fromEntryNumber, state.firstEntryNumber());
    long count = Math.min(maxEntries, state.lastEntryNumber() - from + 1);
    storage.readEntries(
        name,
        from,
        from + count - 1,
        maxBytes,
        callback.withResultHandler(
            entries -> {
              List<Entry> surviving =
                  cutAtLostEntry(entries.stream().dropWhile(Entry::isLost).toList());
              if (surviving.isEmpty() && !entries.isEmpty()) {
                long next = LostEntries.decodeEntry(entries.getLast()).lastEntryNumber() + 1;
                loop.execute(() -> readSurviving(name, next, maxEntries, maxBytes, callback));
              } else {
                callback.onResult(surviving);
              }
            }));
  }

  public List<Entry> cutAtLostEntry(List<Entry> entries) {
    return salvageCount == 0
        ? entries
        : entries.stream().takeWhile(entry -> !entry.isLost()).toList();
  }

  /** Returns whether {@code write} may return its sealed log's name to service. */
  boolean permitsWrite(Write write, LogState state) {
    return lossAccepted
        && write.operation() instanceof WriteOperation.Delete
        && write.condition().expectedLastEntryNumber() == WriteCondition.ANY_ENTRY_NUMBER
        && write.condition().isSatisfiedBy(state);
  }

  LogState getDeletedState(LogName name) {
    LogState stored = storage.getLogState(name);
    return stored.toDeletedAfterLoss(
        recoveries.computeEntryNumberAfterLoss(stored.lastEntryNumber()));
  }

  public Refusal createRefusal(long requestId, LogName name) {
    return new Refusal(
        requestId,
        RefusalCode.SEALED,
        0,
        "log=%s %s, and is sealed until %s%s"
            .formatted(
                name,
                UnconfirmedLogNames.isUnconfirmedLog(name)
                    ? "has entries that a salvage could not confirm"
                    : "may have lost entries",
                lossAccepted ? "it is deleted" : "`gemlog admin accept-loss`",
                unconfirmedLogs.describeUnconfirmedLogs(name)));
  }

  private boolean predatesSeal(LogName name) {
    return salvageCount > 0 && storage.getLogSequence(name) <= sealSequence;
  }
}

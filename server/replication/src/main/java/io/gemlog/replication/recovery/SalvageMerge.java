package io.gemlog.replication.recovery;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.LostEntries;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.replication.recovery.RecordClassifier.RecordStatus;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Stores every surviving change of a shard in one replica, across gaps, and moves that replica to a
 * seal. It is one transfer, so the commit point stays until {@link #finish}, and repeating it after
 * an interruption is harmless. Owned by the loop.
 *
 * <p>Only confirmed records change their logs. The others are retained until every segment has had
 * the chance to confirm or replace them, and then go to {@link UnconfirmedChanges}.
 */
public final class SalvageMerge {
  private final ShardStorage storage;
  private final Position seal;
  private final NavigableMap<Position, List<LogChange>> unconfirmed = new TreeMap<>();

  /** The slots of a replica end at the first unused one, but the merged ones can follow a gap. */
  private final Map<LogName, Integer> slotCountByLog = new HashMap<>();

  /** Above the creation time of every merged write, since their receipts are not kept. */
  private long horizonMillis;

  /** The sequence of {@code seal} must be above that of every change to be merged. */
  public SalvageMerge(ShardStorage storage, Position seal) {
    this.storage = storage;
    this.seal = seal;
    beginTransfer();
  }

  /** Completes a salvage of version 0.1.0, which kept every record of the chosen replica. */
  public static void completeSeal(ShardStorage storage, Position seal) {
    SalvageMerge merge = new SalvageMerge(storage, seal);
    merge.forEachUncommittedRecord(record -> merge.addRecord(record, RecordStatus.CONFIRMED));
    merge.installSeal();
  }

  /** Merges the replica's own uncommitted records, which precede every segment. */
  public void addSuffix(RecordClassifier classifier) {
    Position commit = storage.getCommitPosition();
    SegmentRange range =
        new SegmentRange(SegmentRange.REPLICA_SLOT, commit, commit, storage.getLastPosition());
    forEachUncommittedRecord(beginSegment(range, classifier));
  }

  /** Returns the consumer of the records of {@code range}, whose tail is the highest so far. */
  public Consumer<ShardRecord> beginSegment(SegmentRange range, RecordClassifier classifier) {
    long confirmedSequence = classifier.findConfirmedSequence(range);
    return new Consumer<>() {
      private long epoch;

      @Override
      public void accept(ShardRecord record) {
        Position position = record.getPosition();
        if (record.epoch() > epoch) {
          epoch = record.epoch();
          unconfirmed.keySet().removeIf(earlier -> classifier.isReplacedBy(earlier, position));
        }
        addRecord(
            record,
            record.sequence() <= confirmedSequence
                ? RecordStatus.CONFIRMED
                : classifier.classifyRecord(position));
      }
    };
  }

  /**
   * Stores the unconfirmed records, moves the replica to the seal, and runs {@code onFinished}.
   * {@code pageExecutor} paces the copies, and stops the merge by discarding a task.
   */
  public void finish(Seal target, Executor pageExecutor, Runnable onFinished) {
    Map<LogName, List<LogChange>> changesByLog = new LinkedHashMap<>();
    for (List<LogChange> changes : unconfirmed.values()) {
      changesByLog
          .computeIfAbsent(changes.getFirst().name(), _ -> new ArrayList<>())
          .addAll(changes);
    }
    new UnconfirmedChanges(storage, target, changesByLog, pageExecutor)
        .storeChanges(
            () -> {
              installSeal();
              onFinished.run();
            });
  }

  private void forEachUncommittedRecord(Consumer<ShardRecord> consumer) {
    for (long sequence = storage.getCommitSequence() + 1;
        sequence <= storage.getLastSequence();
        sequence++) {
      consumer.accept(storage.getRecord(sequence));
    }
  }

  private void addRecord(ShardRecord record, RecordStatus status) {
    Receipt receipt = record.receipt();
    if (receipt != null) {
      horizonMillis = Math.max(horizonMillis, receipt.createdMillis() + 1);
      if (receipt.writerReceipt() != null) {
        horizonMillis = Math.max(horizonMillis, receipt.writerReceipt().createdMillis() + 1);
      }
    }
    List<LogChange> changes = record.listLogChanges();
    if (changes.isEmpty()) {
      return;
    }
    if (status == RecordStatus.UNCONFIRMED) {
      unconfirmed.put(record.getPosition(), changes);
    } else if (status == RecordStatus.CONFIRMED) {
      unconfirmed.remove(record.getPosition());
      changes.forEach(change -> storeConfirmedChange(record.sequence(), change));
      for (LogChange change : record.slotChanges()) {
        slotCountByLog.merge(change.name().getOwner(), change.name().getSlotIndex() + 1, Math::max);
      }
      if (changes.getFirst() instanceof LogChange.Reset reset
          && (!reset.state().exists() || reset.state().properties().isEmpty())) {
        deleteOrphanedSlots(record.sequence(), reset.name());
      }
    }
  }

  /**
   * Deletes what a lost record should have, since {@code log} has no snapshot at {@code sequence}.
   * No later delete would find these slots.
   */
  private void deleteOrphanedSlots(long sequence, LogName log) {
    int mergedCount = slotCountByLog.getOrDefault(log, 0);
    for (int index = 0; index < SnapshotCatalog.MAX_SLOT_COUNT; index++) {
      LogName slot = log.getSlotName(index);
      LogState state = storage.getLogState(slot);
      if (state.exists()) {
        storeConfirmedChange(sequence, LogChange.Reset.ofDelete(slot, state.lastEntryNumber()));
      } else if (state.lastEntryNumber() == 0 && index >= mergedCount) {
        return;
      }
    }
  }

  private void installSeal() {
    beginTransfer();
    storage.addTransferPage(new ChangePage(List.of(), /* last= */ true));
  }

  private void beginTransfer() {
    ClientSessions sessions = ClientSessions.decode(storage.getSessions().encode());
    sessions.applyRecord(
        new ShardRecord(
            seal.epoch(), seal.sequence(), null, new Change.SessionExpiry(horizonMillis)));
    storage.beginTransfer(new ShardSnapshot(seal, sessions.encode()));
  }

  /** Marks a gap in the entry numbers, which would otherwise look like a trim. */
  private void storeConfirmedChange(long sequence, LogChange change) {
    if (sequence <= storage.getLogSequence(change.name())) {
      return;
    }
    LogState state = storage.getLogState(change.name());
    long lostCount = change.getPreviousEntryNumber() - state.lastEntryNumber();
    if (change instanceof LogChange.Trim
        && state.properties().getValue(LogStart.KEY).equals(LogStart.START.getValue())) {
      // The record with the mark is lost, besides any with the missing entries.
      storeTrimMark(storage, sequence - (lostCount > 0 ? 2 : 1), change.name());
    }
    if (lostCount > 0) {
      LostEntries lost =
          new LostEntries(state.lastEntryNumber() + 1, change.getPreviousEntryNumber());
      storeChange(storage, sequence - 1, lost.toChange(change.name()));
    }
    if (lostCount >= 0) {
      storeChange(storage, sequence, addLostPublication(change, state));
    }
  }

  /** An append of entries that is not part of a staged fork proves that the fork was complete. */
  private static LogChange addLostPublication(LogChange change, LogState state) {
    return change instanceof LogChange.Append append
            && ForkProperties.isStaged(state.properties())
            && append.entries().count() > 0
            && !ForkProperties.hasStagedKey(append.propertyUpdates())
        ? append.withEarlierUpdates(ForkProperties.toStagingUpdates(""))
        : change;
  }

  /** Records that entries of {@code log} are missing, which a {@link LogChange.Trim} does not. */
  static void storeTrimMark(ShardStorage target, long sequence, LogName log) {
    long nextEntryNumber = target.getLogState(log).lastEntryNumber() + 1;
    storeChange(
        target,
        sequence,
        new LogChange.Append(
            log, nextEntryNumber, 0, EntryBatch.EMPTY, LogStart.TRIMMED.toProperty()));
  }

  /** Adds {@code change} to the transfer that {@code target} has in progress. */
  static void storeChange(ShardStorage target, long sequence, LogChange change) {
    target.addTransferPage(
        new ChangePage(List.of(new StoredChange(sequence, change)), /* last= */ false));
  }
}

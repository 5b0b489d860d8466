package io.gemlog.replication.recovery;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.LostEntries;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Stores every surviving change of a shard in one replica, across gaps, and moves that replica to a
 * seal. It is one transfer, so the commit point stays until {@link #finish}, and repeating it after
 * an interruption is harmless. Owned by the loop.
 *
 * <p>An uncommitted record may have been acknowledged, so it is stored too. It may also have been
 * replaced. Unless the configuration proves that, it is held back until the later segments have had
 * the chance to contradict it.
 */
public final class SalvageMerge {
  /** What the configuration shows about an uncommitted record. */
  public enum RecordStatus {
    CURRENT,
    /** Its epoch has a successor, whose start is not recorded. */
    POSSIBLY_REPLACED,
    REPLACED
  }

  private final ShardStorage storage;
  private final Position seal;
  private final Function<Position, RecordStatus> classifier;
  private final Map<LogName, List<ShardRecord>> uncommitted = new LinkedHashMap<>();

  /** Above the creation time of every merged write, since their receipts are not kept. */
  private long horizonMillis;

  /** Creates a merge that knows of no replaced record. */
  public SalvageMerge(ShardStorage storage, Position seal) {
    this(storage, seal, _ -> RecordStatus.CURRENT);
  }

  /** The sequence of {@code seal} must be above that of every change to be merged. */
  public SalvageMerge(
      ShardStorage storage, Position seal, Function<Position, RecordStatus> classifier) {
    this.classifier = classifier;
    this.storage = storage;
    this.seal = seal;
    beginTransfer();
    for (long sequence = storage.getCommitSequence() + 1;
        sequence <= storage.getLastSequence();
        sequence++) {
      addRecord(storage.getRecord(sequence), /* committed= */ false);
    }
  }

  /** Announces the records after {@code start} of a segment with a higher tail than any so far. */
  public void beginSegment(Position start) {
    for (List<ShardRecord> records : uncommitted.values()) {
      records.removeIf(
          record -> record.sequence() >= start.sequence() && !record.getPosition().equals(start));
    }
  }

  public void addRecord(ShardRecord record, boolean committed) {
    Receipt receipt = record.receipt();
    if (receipt != null) {
      horizonMillis = Math.max(horizonMillis, receipt.createdMillis() + 1);
    }
    if (record.change() instanceof LogChange change
        && (committed || classifier.apply(record.getPosition()) != RecordStatus.REPLACED)
        && record.sequence() > storage.getLogSequence(change.name())) {
      List<ShardRecord> records =
          uncommitted.computeIfAbsent(change.name(), _ -> new ArrayList<>());
      while (!records.isEmpty()
          && getLastEntryNumber(records.getLast()) > getPreviousEntryNumber(change)) {
        records.removeLast();
      }
      records.add(record);
      if (committed) {
        uncommitted.remove(change.name());
        records.forEach(this::storeRecord);
      }
    }
  }

  /** A possibly replaced trim never applies, and a delete only if a kept append depends on it. */
  private void omitUnprovenRemovals(List<ShardRecord> records) {
    boolean precedesAppend = false;
    for (Iterator<ShardRecord> iterator = records.reversed().iterator(); iterator.hasNext(); ) {
      ShardRecord record = iterator.next();
      if (classifier.apply(record.getPosition()) != RecordStatus.POSSIBLY_REPLACED) {
        return;
      }
      boolean deletes = record.change() instanceof LogChange.Reset reset && !reset.state().exists();
      if (record.change() instanceof LogChange.Append) {
        precedesAppend = true;
      } else if (!deletes || !precedesAppend) {
        iterator.remove();
      }
    }
  }

  public void finish() {
    uncommitted.values().forEach(this::omitUnprovenRemovals);
    uncommitted.values().forEach(records -> records.forEach(this::storeRecord));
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
  private void storeRecord(ShardRecord record) {
    LogChange change = (LogChange) record.change();
    LogState state = storage.getLogState(change.name());
    long lostCount = getPreviousEntryNumber(change) - state.lastEntryNumber();
    if (lostCount > 0) {
      LostEntries lost =
          new LostEntries(state.lastEntryNumber() + 1, getPreviousEntryNumber(change));
      storeChange(record.sequence() - 1, lost.toChange(change.name()));
    }
    if (lostCount >= 0) {
      storeChange(record.sequence(), change);
    }
  }

  private void storeChange(long sequence, LogChange change) {
    storage.addTransferPage(
        new ChangePage(List.of(new StoredChange(sequence, change)), /* last= */ false));
  }

  private static long getLastEntryNumber(ShardRecord record) {
    return ((LogChange) record.change()).applyTo(LogState.NEVER_WRITTEN).lastEntryNumber();
  }

  /** Returns the last entry number of the log to which the primary applied {@code change}. */
  static long getPreviousEntryNumber(LogChange change) {
    return switch (change) {
      case LogChange.Append append -> append.firstEntryNumber() - 1;
      case LogChange.Reset reset -> reset.state().lastEntryNumber();
      case LogChange.Trim trim -> trim.lastEntryNumber();
    };
  }
}

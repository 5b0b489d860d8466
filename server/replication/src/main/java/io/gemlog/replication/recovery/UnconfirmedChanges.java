package io.gemlog.replication.recovery;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the changes that a salvage can neither prove nor refute, so that the result is right
 * whether they were acknowledged or replaced. Their appends go to unconfirmed logs, and so do the
 * entries that their trims and deletes would remove. Owned by the loop.
 */
final class UnconfirmedChanges {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnconfirmedChanges.class);
  private static final int PAGE_BYTES = 256 << 10;

  private final ShardStorage storage;
  private final Seal seal;
  private final Iterator<Map.Entry<LogName, List<LogChange>>> remainingLogs;
  private final Executor pageExecutor;

  /** Stored last, since a repeated merge adds no record of a lower sequence to their logs. */
  private final List<LogChange> originalLogChanges = new ArrayList<>();

  /**
   * {@code storage} has every confirmed change, in a transfer that is in progress. Each change of a
   * log is followed by those of its slots.
   */
  UnconfirmedChanges(
      ShardStorage storage,
      Seal seal,
      Map<LogName, List<LogChange>> changesByLog,
      Executor pageExecutor) {
    this.storage = storage;
    this.seal = seal;
    this.remainingLogs = changesByLog.entrySet().iterator();
    this.pageExecutor = pageExecutor;
  }

  void storeChanges(Runnable onStored) {
    if (remainingLogs.hasNext()) {
      Map.Entry<LogName, List<LogChange>> log = remainingLogs.next();
      pageExecutor.execute(
          new LogCopy(log.getKey(), log.getValue(), () -> storeChanges(onStored))::readPage);
      return;
    }
    for (LogChange change : originalLogChanges) {
      long sequence = seal.getFirstReservedSequence();
      if (change instanceof LogChange.Trim trim) {
        SalvageMerge.storeTrimMark(storage, sequence++, trim.name());
      }
      SalvageMerge.storeChange(storage, sequence, change);
    }
    onStored.run();
  }

  /** Copies the possibly removed entries of one log, and then its unconfirmed appends. */
  private final class LogCopy implements ShardStorage.Callback<List<Entry>> {
    private final LogName name;
    private final List<LogChange> changes;
    private final Runnable onCopied;
    private final LogState state;
    private final UnconfirmedLogWriter writer;

    /** The first entry that stays in the log whichever of the changes were committed. */
    private final long retainedEntryNumber;

    private long nextEntryNumber;

    /** Whether the last read has failed, so that the next one is of a single entry. */
    private boolean probing;

    LogCopy(LogName name, List<LogChange> changes, Runnable onCopied) {
      this.name = name;
      this.changes = changes;
      this.onCopied = onCopied;
      state = storage.getLogState(name);
      writer = new UnconfirmedLogWriter(seal, storage, storage, name);
      nextEntryNumber = state.firstEntryNumber();
      long removalEnd =
          changes.stream()
              .filter(change -> !change.name().isSlot())
              .mapToLong(LogCopy::getRemovalEnd)
              .max()
              .orElse(0);
      retainedEntryNumber = Math.min(removalEnd, state.lastEntryNumber() + 1);
    }

    /** Returns the number below which {@code change} removes the entries. */
    private static long getRemovalEnd(LogChange change) {
      return switch (change) {
        case LogChange.Append _ -> 0;
        case LogChange.Reset reset -> reset.state().firstEntryNumber();
        case LogChange.Trim trim -> trim.firstEntryNumber();
      };
    }

    void readPage() {
      if (nextEntryNumber < retainedEntryNumber) {
        storage.readEntries(
            name,
            nextEntryNumber,
            probing ? nextEntryNumber : retainedEntryNumber - 1,
            PAGE_BYTES,
            this);
      } else {
        finishLog();
      }
    }

    @Override
    public void onResult(List<Entry> entries) {
      pageExecutor.execute(() -> storePage(entries));
    }

    private void storePage(List<Entry> entries) {
      for (Entry entry : entries) {
        if (!entry.isLost()) {
          EntryBatch batch = EntryBatch.of(List.of(entry.data()));
          writer.storeAppend(
              new LogChange.Append(
                  name, entry.number(), entry.timestampMillis(), batch, LogProperties.EMPTY));
        }
      }
      nextEntryNumber = Math.min(entries.getLast().number() + 1, retainedEntryNumber);
      probing = false;
      readPage();
    }

    /**
     * Gives up the entries of a corrupt block, since they and all later ones would otherwise stay
     * in a log from which an acknowledged delete may have removed them.
     */
    @Override
    public void onUnavailable(String reason) {
      if (storage.getDamagedRanges().stream()
          .anyMatch(damaged -> damaged.range().includesName(name))) {
        nextEntryNumber += probing ? 1 : 0;
        probing = true;
        pageExecutor.execute(this::readPage);
        return;
      }
      LOGGER.warn(
          "The possibly removed entries from entryNumber={} stay in log={}: {}",
          nextEntryNumber,
          name,
          reason);
      pageExecutor.execute(this::finishLog);
    }

    private void finishLog() {
      boolean stored = false;
      for (LogChange change : changes) {
        if (change.name().isSlot()) {
          if (stored && change instanceof LogChange.Append snapshot) {
            writer.storeSnapshot(snapshot);
          }
        } else if (change instanceof LogChange.Append append) {
          // A confirmed trim or delete has removed the others, if they were ever committed.
          stored =
              append.getLastEntryNumber() + (append.entries().count() == 0 ? 1 : 0)
                  >= state.firstEntryNumber();
          if (stored) {
            writer.storeAppend(append);
          }
        } else if (change instanceof LogChange.Reset reset && !reset.state().exists()) {
          writer.endPart();
        }
      }
      // A log that exists stays sealed after `accept-loss`, and its reads name the unconfirmed
      // logs.
      if (nextEntryNumber > state.firstEntryNumber()) {
        originalLogChanges.add(new LogChange.Trim(name, nextEntryNumber, state.lastEntryNumber()));
      } else if (!state.exists() && writer.hasStoredAppends()) {
        originalLogChanges.add(
            new LogChange.Append(
                name, state.lastEntryNumber() + 1, 0, EntryBatch.EMPTY, LogProperties.EMPTY));
      }
      onCopied.run();
    }
  }
}

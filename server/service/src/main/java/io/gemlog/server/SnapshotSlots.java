package io.gemlog.server;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation.PutSnapshot;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotCatalog.Row;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The hidden logs that hold the bytes of a primary's snapshots, at the pending tail. A slot has one
 * entry or is deleted. The lowest free one is used first, so a log's slots end at the first that
 * was never written. Owned by the loop. See journal/snapshots.md.
 */
final class SnapshotSlots {
  private record Comparison(Row row, boolean equal) {}

  private static final int MIN_CACHED_SEARCH_START = 64;
  private static final int MAX_CACHED_LOG_COUNT = 16;

  /** For the latest logs with many slots, an index below which none is free. */
  private final SequencedMap<LogName, Integer> searchStartByLog = new LinkedHashMap<>();

  private final ShardStorage storage;
  private final PendingLogs pendingLogs;

  /** By the bytes of a waiting write, whose lifetime bounds this, the result of comparing them. */
  @SuppressWarnings({
    "UndefinedEquals",
    "ArrayAsKeyOfSetOrMap"
  }) // The keys are compared by identity.
  private final Map<byte[], Comparison> comparisons = new WeakHashMap<>();

  SnapshotSlots(ShardStorage storage, PendingLogs pendingLogs) {
    this.storage = storage;
    this.pendingLogs = pendingLogs;
  }

  LogState getState(LogName slot) {
    LogState pending = pendingLogs.findState(slot);
    return pending == null ? storage.getLogState(slot) : pending;
  }

  /** Unlike {@link #getState}, this reads no file. */
  boolean hasSlot(LogName slot) {
    LogState pending = pendingLogs.findState(slot);
    return pending == null ? storage.hasLog(slot) : pending.exists();
  }

  /** A salvage, or a delete of release 0.3.0 that only trimmed, can leave a row without bytes. */
  boolean hasBytes(LogName log, Row row) {
    LogName slot = log.getSlotName(row.slotIndex());
    return hasSlot(slot) && hasBytes(getState(slot), row);
  }

  private static boolean hasBytes(LogState slot, Row row) {
    return slot.exists() && slot.lastEntryNumber() == row.slotEntryNumber();
  }

  /** Returns the properties of the committed {@code state} without the rows of such a delete. */
  static LogProperties omitRowsWithoutBytes(ShardStorage storage, LogName log, LogState state) {
    LogProperties properties = state.properties();
    if (state.firstEntryNumber() > 1 && ForkProperties.isLinked(state)) {
      for (Row row : new SnapshotCatalog(properties).listRows()) {
        if (!hasBytes(storage.getLiveLogState(log.getSlotName(row.slotIndex())), row)) {
          properties = properties.merge(row.toRemoval());
        }
      }
    }
    return properties;
  }

  /** Returns the row that {@code put} may repeat, if {@link #compareBytes} must decide that. */
  @Nullable Row findUncomparedRow(LogName log, LogState state, PutSnapshot put) {
    Row row = new SnapshotCatalog(state.properties()).findRow(put.id());
    if (row == null
        || !hasBytes(log, row)
        || findComparison(row, put) != null
        || row.info().checksum() != put.describeSnapshot(0).checksum()) {
      return null;
    }
    LogName slot = log.getSlotName(row.slotIndex());
    if (hasBytes(storage.getLiveLogState(slot), row)) {
      return row;
    }
    for (long sequence = storage.getLastSequence(); ; sequence--) {
      for (LogChange change : storage.getRecord(sequence).listLogChanges()) {
        if (change instanceof LogChange.Append append && append.name().equals(slot)) {
          storeComparison(row, put, append.toEntries().getFirst());
          return null;
        }
      }
    }
  }

  /** Reads the committed bytes of {@code row} for {@link #isRepetition}. */
  void compareBytes(
      LogName log, Row row, PutSnapshot put, ShardStorage.Callback<LogName> callback) {
    storage.readEntries(
        log.getSlotName(row.slotIndex()),
        row.slotEntryNumber(),
        row.slotEntryNumber(),
        /* maxBytes= */ 1,
        callback.withResultHandler(
            entries -> {
              storeComparison(row, put, entries.getFirst());
              callback.onResult(log);
            }));
  }

  private void storeComparison(Row row, PutSnapshot put, Entry stored) {
    byte[] encoded = put.data().encoded();
    byte[] data = stored.data();
    int offset = ByteWriter.getVarLongSize(data.length);
    boolean equal =
        encoded.length == offset + data.length
            && Arrays.equals(encoded, offset, encoded.length, data, 0, data.length);
    comparisons.put(encoded, new Comparison(row, equal));
  }

  private @Nullable Comparison findComparison(Row row, PutSnapshot put) {
    Comparison comparison = comparisons.get(put.data().encoded());
    return comparison != null && comparison.row().equals(row) ? comparison : null;
  }

  /** Returns whether {@code put} has the position and the bytes of {@code row}. */
  boolean isRepetition(Row row, PutSnapshot put) {
    Comparison comparison = findComparison(row, put);
    return comparison != null && comparison.equal();
  }

  /** Returns the index of the lowest free slot, or {@link SnapshotCatalog#MAX_SLOT_COUNT}. */
  int findFreeIndex(LogName log) {
    int index = searchStartByLog.getOrDefault(log, 0);
    while (index < SnapshotCatalog.MAX_SLOT_COUNT && hasSlot(log.getSlotName(index))) {
      index++;
    }
    if (index >= MIN_CACHED_SEARCH_START) {
      searchStartByLog.putLast(log, index);
      if (searchStartByLog.size() > MAX_CACHED_LOG_COUNT) {
        searchStartByLog.pollFirstEntry();
      }
    }
    return index;
  }

  /** Returns false if the state of the slot at {@link #findFreeIndex} is unreadable. */
  boolean tryLoadFreeSlot(LogName log) {
    int index = findFreeIndex(log);
    return index == SnapshotCatalog.MAX_SLOT_COUNT
        || storage.tryLoadLogState(log.getSlotName(index));
  }

  LogChange createDelete(LogName log, int index) {
    searchStartByLog.computeIfPresent(log, (_, start) -> Math.min(start, index));
    LogName slot = log.getSlotName(index);
    return LogChange.Reset.ofDelete(slot, getState(slot).lastEntryNumber());
  }

  /**
   * Returns the deletes of all slots of {@code log}. A salvage may have lost any of a sealed one.
   */
  List<LogChange> createDeletes(LogName log, boolean sealed) {
    List<LogChange> deletes = new ArrayList<>();
    for (int index = 0; index < SnapshotCatalog.MAX_SLOT_COUNT; index++) {
      LogName slot = log.getSlotName(index);
      if (hasSlot(slot)) {
        deletes.add(createDelete(log, index));
      } else if (!sealed
          && storage.tryLoadLogState(slot)
          && getState(slot).lastEntryNumber() == 0) {
        break;
      }
    }
    return deletes;
  }
}

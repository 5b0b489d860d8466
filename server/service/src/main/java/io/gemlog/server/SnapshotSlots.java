package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;

/**
 * The hidden logs that hold the bytes of a primary's snapshots, at the pending tail. A slot has one
 * entry or is deleted. The lowest free one is used first, so a log's slots end at the first that
 * was never written. Owned by the loop. See journal/snapshots.md.
 */
final class SnapshotSlots {
  private final ShardStorage storage;
  private final PendingLogs pendingLogs;

  SnapshotSlots(ShardStorage storage, PendingLogs pendingLogs) {
    this.storage = storage;
    this.pendingLogs = pendingLogs;
  }

  LogState getState(LogName slot) {
    LogState pending = pendingLogs.findState(slot);
    return pending == null ? storage.getLogState(slot) : pending;
  }

  /** Returns the index of the lowest free slot, or {@link SnapshotCatalog#MAX_SLOT_COUNT}. */
  int findFreeIndex(LogName log) {
    int index = 0;
    while (index < SnapshotCatalog.MAX_SLOT_COUNT && getState(log.getSlotName(index)).exists()) {
      index++;
    }
    return index;
  }

  LogChange createDelete(LogName slot) {
    return LogChange.Reset.ofDelete(slot, getState(slot).lastEntryNumber());
  }

  /**
   * Returns the deletes of all slots of {@code log}. A salvage may have lost any of a sealed one.
   */
  List<LogChange> createDeletes(LogName log, boolean sealed) {
    List<LogChange> deletes = new ArrayList<>();
    for (int index = 0; index < SnapshotCatalog.MAX_SLOT_COUNT; index++) {
      LogName slot = log.getSlotName(index);
      LogState state = getState(slot);
      if (state.exists()) {
        deletes.add(createDelete(slot));
      } else if (state.lastEntryNumber() == 0 && !sealed) {
        break;
      }
    }
    return deletes;
  }
}

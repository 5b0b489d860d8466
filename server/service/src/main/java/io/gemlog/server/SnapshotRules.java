package io.gemlog.server;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogRevision;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.WriteOperation.PutSnapshot;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotCatalog.Row;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides what storing or discarding a snapshot changes in a log and in its slots. */
final class SnapshotRules {
  /**
   * The outcome of one write.
   *
   * @param operation updates the catalog, or is null if nothing changes
   * @param excess the limit for which the write is refused, or null
   */
  record Decision(
      boolean applied,
      WriteOperation.@Nullable Append operation,
      List<LogChange> slotChanges,
      @Nullable String excess) {
    static final Decision CONFLICT = new Decision(false, null, List.of(), null);
    static final Decision DUPLICATE = new Decision(true, null, List.of(), null);
  }

  private final SnapshotSlots slots;
  private final LogName log;
  private final LogState state;
  private final SnapshotCatalog catalog;

  /** {@code state} is that of {@code log} at the pending tail, with all of its properties. */
  SnapshotRules(SnapshotSlots slots, LogName log, LogState state) {
    this.slots = slots;
    this.log = log;
    this.state = state;
    this.catalog = new SnapshotCatalog(state.properties());
  }

  Decision decideDiscard(SnapshotId id) {
    Row row = catalog.findRow(id);
    return row == null
        ? Decision.CONFLICT
        : createDecision(List.of(row), null, EntryBatch.EMPTY, catalog.createUnmarkUpdate());
  }

  Decision decidePut(PutSnapshot put, long timestampMillis) {
    SnapshotInfo info = put.describeSnapshot(timestampMillis);
    List<Row> competingRows = new ArrayList<>();
    List<Row> removed = new ArrayList<>();
    for (Row row : listCompetingRows(put)) {
      (slots.hasBytes(log, row) ? competingRows : removed).add(row);
    }
    for (Row competingRow : competingRows) {
      SnapshotInfo stored = competingRow.info();
      if (put.id().isNamed()
          || (stored.entryNumber() >= info.entryNumber()
              && (stored.confirmed() || !info.confirmed()))) {
        return slots.isRepetition(competingRow, put) ? Decision.DUPLICATE : Decision.CONFLICT;
      }
    }
    int slotIndex = slots.findFreeIndex(log);
    if (slotIndex == SnapshotCatalog.MAX_SLOT_COUNT
        || (put.id().isNamed()
            && state.properties().getKeyCount() >= Limits.MAX_NAMED_SNAPSHOTS
            && catalog.countNamedRows() >= Limits.MAX_NAMED_SNAPSHOTS)) {
      return new Decision(
          false,
          null,
          List.of(),
          "named snapshots=%d of log=%s exceeds the limit of %d"
              .formatted(catalog.countNamedRows() + 1, log, Limits.MAX_NAMED_SNAPSHOTS));
    }
    long slotEntryNumber = slots.getState(log.getSlotName(slotIndex)).lastEntryNumber() + 1;
    removed.addAll(selectReplaced(competingRows, info));
    return createDecision(
        removed,
        new Row(info, slotIndex, slotEntryNumber),
        put.data(),
        createStartUpdate(put).addUpdates(catalog.createMarkUpdate(put.id())));
  }

  /**
   * Returns the snapshots that {@code put} conflicts with or replaces, by ascending entry number.
   */
  private List<Row> listCompetingRows(PutSnapshot put) {
    if (!put.id().isNamed() && !put.imported()) {
      return catalog.listUnnamedRows();
    }
    Row row = catalog.findRow(put.id().isNamed() ? SnapshotId.ofName(put.id().name()) : put.id());
    return row == null ? List.of() : List.of(row);
  }

  /**
   * Keeps what may be the only copy of trimmed entries. Without {@code manage}, nobody can replace
   * a confirmed snapshot that readers can continue from, or else the lowest such one of a trimmed
   * log. If the log's start is unknown, a compaction may have omitted the lowest, so it stays.
   */
  private List<Row> selectReplaced(List<Row> competingRows, SnapshotInfo added) {
    List<Row> replaced = new ArrayList<>(competingRows);
    replaced.removeIf(row -> row.info().entryNumber() > added.entryNumber());
    List<Row> usable =
        replaced.stream()
            .filter(row -> row.info().reachesEntry(state.firstEntryNumber()))
            .filter(row -> row.info().entryNumber() < added.entryNumber())
            .toList();
    Optional<Row> confirmed = usable.stream().filter(row -> row.info().confirmed()).findFirst();
    Optional<Row> lowest = usable.stream().findFirst();
    if (!added.confirmed()) {
      confirmed.ifPresent(replaced::remove);
    }
    boolean keepsLowest =
        switch (LogStart.of(state)) {
          case START -> false;
          case TRIMMED -> !added.confirmed() && confirmed.isEmpty();
          case UNKNOWN -> !lowest.equals(confirmed);
        };
    if (keepsLowest) {
      lowest.ifPresent(replaced::remove);
    }
    return replaced;
  }

  /** The first unnamed snapshot of a recreated log would otherwise make its start unknown. */
  private LogProperties createStartUpdate(PutSnapshot put) {
    return !put.imported()
            && !ForkProperties.isStaged(state.properties())
            && LogStart.of(state) == LogStart.START
        ? LogStart.START.toUpdate(state.firstEntryNumber())
        : LogProperties.EMPTY;
  }

  private Decision createDecision(
      List<Row> removed, @Nullable Row added, EntryBatch data, LogProperties otherUpdates) {
    LogProperties updates = otherUpdates;
    List<LogChange> slotChanges = new ArrayList<>();
    for (Row row : removed) {
      updates = updates.addUpdates(row.toRemoval());
      if (slots.hasBytes(log, row)) {
        slotChanges.add(slots.createDelete(log, row.slotIndex()));
      }
    }
    if (added == null) {
      updates = updates.addUpdates(LogRevision.toProperty(LogRevision.getRevision(state) + 1));
    } else {
      updates = updates.addUpdates(added.toProperty());
      slotChanges.add(
          new LogChange.Append(
              log.getSlotName(added.slotIndex()),
              added.slotEntryNumber(),
              /* timestampMillis= */ 0,
              data,
              LogProperties.EMPTY));
    }
    return new Decision(
        true, new WriteOperation.Append(EntryBatch.EMPTY, updates), slotChanges, null);
  }
}

package io.gemlog.server;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.ReadSnapshot;
import io.gemlog.protocol.message.ClientMessage.SealedReadResult;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.storage.ShardStorage;
import java.util.List;

/** Finds a snapshot in the catalog of its log, and reads its bytes from its slot. */
final class SnapshotQuery extends Query<List<Entry>> {
  private final ReadSnapshot request;
  private LogState state = LogState.NEVER_WRITTEN;
  private boolean sealed;

  SnapshotQuery(ClientSession session, ShardService shard, ReadSnapshot request) {
    super(
        session,
        shard,
        request.requestId(),
        request.name().getBytes().length + Character.BYTES * Limits.MAX_SNAPSHOT_NAME_BYTES);
    this.request = request;
  }

  @Override
  LogName getLogName() {
    return request.name();
  }

  @Override
  void readStorage(ShardStorage storage) {
    LogName log = request.name();
    LogProperties properties = storage.findProperties(log);
    if (properties == null) {
      storage.loadProperties(log, withResultHandler(_ -> executeQuery()));
      return;
    }
    state = shard.getSealedLogs().getLogState(log);
    sealed = shard.getSealedLogs().isSealed(log);
    String delay = shard.findReadDelay(log, state, /* resetTtl= */ false);
    state = state.withoutProperties();
    SnapshotCatalog.Row row = new SnapshotCatalog(properties).findRow(request.id());
    if (delay != null) {
      repeatAfterCommits(delay);
    } else if (row == null || !state.exists()) {
      onResult(List.of());
    } else {
      readSlot(storage, row);
    }
  }

  /** After a salvage, a row may have survived without its bytes. */
  private void readSlot(ShardStorage storage, SnapshotCatalog.Row row) {
    LogName slot = request.name().getSlotName(row.slotIndex());
    LogState slotState = storage.getLiveLogState(slot);
    long number = row.slotEntryNumber();
    if (number < slotState.firstEntryNumber() || number > slotState.lastEntryNumber()) {
      onResult(List.of());
      return;
    }
    storage.readEntries(
        slot,
        number,
        number,
        /* maxBytes= */ 1,
        withResultHandler(
            entries -> {
              List<Entry> surviving = shard.getSealedLogs().cutAtLostEntry(entries);
              state = surviving.isEmpty() ? state : state.withProperties(row.toProperty());
              onResult(surviving);
            }));
  }

  @Override
  ClientMessage createResponse(List<Entry> entries) {
    var result =
        new ReadResult(
            request.requestId(),
            state,
            entries,
            shard.getHistoryMark(),
            EntryRange.ofRetained(state));
    return sealed
        ? new SealedReadResult(
            result,
            shard.getSealedLogs().createRefusal(request.requestId(), request.name()).message())
        : result;
  }

  @Override
  long measureResult(List<Entry> entries) {
    return Entry.getCostBytes(entries);
  }
}

package io.gemlog.backup;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriterFence;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Turns the logs of one shard's files into the writes that restore them. Not thread-safe. */
record LogRestorer(
    BackupDirectory directory, Snapshot snapshot, RestoreTarget target, Progress progress) {
  /** A larger entry starts a write, which could otherwise exceed the limit of a batch. */
  private static final int MAX_BATCHED_ENTRY_BYTES = 1 << 20;

  void restoreShard(int shard) throws IOException {
    try (ShardReader reader = new ShardReader(directory, snapshot, shard)) {
      for (LogImage log = reader.readLog(); log != null; log = reader.readLog()) {
        restoreLog(reader, log);
        progress.addLog();
      }
    }
  }

  private void restoreLog(ShardReader reader, LogImage log) throws IOException {
    log.listUnexportedSnapshots().forEach(info -> progress.addMissingSnapshot(log.name(), info));
    LogImage restored = snapshot.applyLoss(log.omitBookkeeping());
    target.reserveEntryNumbers(restored.state().lastEntryNumber());
    for (Map.Entry<String, LogImage> part : progress.splitLog(restored, snapshot).entrySet()) {
      restorePart(reader, part.getKey(), part.getValue());
    }
  }

  private void restorePart(ShardReader reader, String name, LogImage part) throws IOException {
    LogState state = part.state();
    if (state.exists() && state.createdAfter() > 0) {
      // The deleted predecessor gives the log its identity.
      LogState predecessor = LogState.ofDeleted(state.createdAfter());
      createIfEmpty(name, predecessor);
      restoreState(name, predecessor);
    }
    reader.readEntries(part, entries -> importEntries(name, entries));
    createIfEmpty(name, state);
    for (LogImage.StoredSnapshot stored : part.snapshots()) {
      target.importSnapshot(name, stored.info(), reader.readSnapshot(part, stored));
    }
    restoreState(name, state.withProperties(WriterFence.omitEpoch(state.properties())));
    if (state.getWriterEpoch() != WriterFence.NO_EPOCH) {
      target.claimWriterEpoch(name, state.getWriterEpoch());
    }
  }

  /** Sends one write for each run of entries with the same timestamp. */
  private void importEntries(String log, List<Entry> entries) {
    int start = 0;
    for (int end = 1; end <= entries.size(); end++) {
      Entry first = entries.get(start);
      if (end == entries.size()
          || entries.get(end).timestampMillis() != first.timestampMillis()
          || entries.get(end).data().length > MAX_BATCHED_ENTRY_BYTES) {
        target.importEntries(
            log, first.number(), first.timestampMillis(), entries.subList(start, end));
        start = end;
      }
    }
    progress.addEntries(entries);
  }

  private void createIfEmpty(String log, LogState state) {
    if (state.firstEntryNumber() > state.lastEntryNumber()) {
      target.importEntries(log, state.firstEntryNumber(), 0, List.of());
    }
  }

  /** Follows the entries and snapshots, because a property may close the log or trim it. */
  private void restoreState(String log, LogState state) {
    // The log of an earlier attempt may have expired.
    var complete =
        new WriteCondition(
            state.lastEntryNumber(), WriteCondition.Existence.PRESENT, LogProperties.EMPTY);
    if (!state.exists()) {
      target.deleteLog(log, complete, LogImage.selectReservation(state));
    } else if (!state.properties().isEmpty()) {
      splitProperties(state.properties())
          .forEach(updates -> target.updateProperties(log, complete, updates));
    }
  }

  /** Returns updates that each fit a write. Only the last can close, trim or expire the log. */
  private static List<LogProperties> splitProperties(LogProperties properties) {
    List<List<String>> keyGroups = new ArrayList<>();
    properties.values().keySet().stream()
        .filter(key -> !LifecycleProperties.KEYS.contains(key))
        .forEach(key -> keyGroups.add(List.of(key)));
    keyGroups.add(LifecycleProperties.KEYS);
    List<LogProperties> parts = new ArrayList<>();
    LogProperties part = LogProperties.EMPTY;
    for (List<String> keys : keyGroups) {
      LogProperties property = properties.selectKeys(keys);
      LogProperties extended = part.merge(property);
      if (extended.estimateBytes() > Limits.MAX_PROPERTIES_BYTES) {
        parts.add(part);
        part = property;
      } else {
        part = extended;
      }
    }
    parts.add(part);
    return parts;
  }
}

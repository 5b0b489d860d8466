package io.gemlog.backup;

import io.gemlog.client.BackupClient;
import io.gemlog.client.NamePage;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriterFence;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.tenant.TenantCommand.ImportRules;
import io.gemlog.protocol.tenant.TenantRule;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Writes a snapshot to an empty cluster, which may have any number of shards. */
public record BackupRestore(
    BackupClient client,
    AdminConnector adminConnector,
    BackupDirectory directory,
    Progress progress) {
  /** A larger entry starts a write, which could otherwise exceed the limit of a batch. */
  private static final int MAX_BATCHED_ENTRY_BYTES = 1 << 20;

  private static final int MAX_IMPORT_ATTEMPTS = 100;

  public void restoreSnapshot(Snapshot snapshot) throws IOException, InterruptedException {
    NamePage cluster = client.listNames(0, null).join();
    if (cluster.clusterId().equals(snapshot.clusterId())) {
      throw new IOException(
          "the backup is of clusterId=%s; restore it to a cluster with a new cluster-id, which old clients refuse"
              .formatted(snapshot.clusterId()));
    }
    if (NameScanner.countNames(client, cluster.shardMap(), 1) > 0) {
      throw new IOException(
          "clusterId=%s is not empty; restore to a cluster that has never been written"
              .formatted(cluster.clusterId()));
    }
    try (AdminClient admin = adminConnector.connectAdmin()) {
      admin.requireCursorReset().join();
    }
    AtomicLong reservedGapCount = new AtomicLong();
    ByteBudget budget = new ByteBudget();
    progress.runShards(
        snapshot.shards().size(), shard -> restoreShard(snapshot, shard, reservedGapCount, budget));
    importLosses(snapshot);
    importRules(snapshot.rules());
  }

  /** Follows the logs, which a quota could refuse. */
  private void importRules(List<TenantRule> rules) throws IOException {
    try (AdminClient admin = adminConnector.connectAdmin()) {
      for (int start = 0; start < rules.size(); start += ImportRules.MAX_RULE_COUNT) {
        int end = Math.min(start + ImportRules.MAX_RULE_COUNT, rules.size());
        admin.getTenants().importRules(rules.subList(start, end)).join();
      }
    }
  }

  /** Follows the logs, which need unused names, and repeats until each primary has the change. */
  private void importLosses(Snapshot snapshot) throws IOException {
    Map<Integer, Long> missing = UnusedNames.findMissingLosses(client, snapshot);
    for (int attempt = 0; !missing.isEmpty(); attempt++) {
      if (attempt == MAX_IMPORT_ATTEMPTS) {
        throw new IOException(
            "the primaries of shards=" + missing.keySet() + " have not received the accepted loss");
      }
      try (AdminClient admin = adminConnector.connectAdmin()) {
        missing.forEach((shard, number) -> admin.importLoss(shard, number).join());
      }
      missing = UnusedNames.findMissingLosses(client, snapshot);
    }
  }

  private void restoreShard(
      Snapshot snapshot, int shard, AtomicLong reservedGapCount, ByteBudget budget)
      throws IOException {
    RequestWindow window = new RequestWindow();
    try (ShardReader reader = new ShardReader(directory, snapshot, shard)) {
      for (LogImage log = reader.readLog(); log != null; log = reader.readLog()) {
        LogImage restored = snapshot.applyLoss(log);
        reserveEntryNumbers(restored.state().lastEntryNumber(), reservedGapCount);
        for (Map.Entry<String, LogImage> part : progress.splitLog(restored, snapshot).entrySet()) {
          String name = part.getKey();
          LogState state = part.getValue().state();
          if (state.exists() && state.createdAfter() > 0) {
            // The deleted predecessor gives the log its identity.
            LogState predecessor = LogState.ofDeleted(state.createdAfter());
            createIfEmpty(name, predecessor, window);
            restoreState(name, predecessor, window, budget);
          }
          reader.readEntries(
              part.getValue(), entries -> importEntries(name, entries, window, budget));
          createIfEmpty(name, state, window);
          for (LogImage.StoredSnapshot stored : part.getValue().snapshots()) {
            byte[] data = reader.readSnapshot(log, stored);
            window.addRequest(
                budget.sendRequest(
                    data.length, () -> client.importSnapshot(name, stored.info(), data)),
                data.length);
          }
          restoreState(
              name,
              state.withProperties(WriterFence.omitEpoch(state.properties())),
              window,
              budget);
          if (state.getWriterEpoch() != WriterFence.NO_EPOCH) {
            window.addRequest(client.claimWriterEpoch(name, state.getWriterEpoch()), 0);
          }
        }
        progress.addLog();
      }
    }
    window.awaitAll();
  }

  private void reserveEntryNumbers(long lastEntryNumber, AtomicLong reservedGapCount)
      throws IOException {
    long gapCount = RecoveryHistory.countGaps(lastEntryNumber);
    if (gapCount > reservedGapCount.get()) {
      try (AdminClient admin = adminConnector.connectAdmin()) {
        admin.reserveEntryNumbers(lastEntryNumber).join();
      }
      reservedGapCount.accumulateAndGet(gapCount, Math::max);
    }
  }

  /** Sends one write for each run of entries with the same timestamp. */
  private void importEntries(
      String log, List<Entry> entries, RequestWindow window, ByteBudget budget) {
    int start = 0;
    for (int end = 1; end <= entries.size(); end++) {
      Entry first = entries.get(start);
      if (end == entries.size()
          || entries.get(end).timestampMillis() != first.timestampMillis()
          || entries.get(end).data().length > MAX_BATCHED_ENTRY_BYTES) {
        List<Entry> batch = entries.subList(start, end);
        List<byte[]> payloads = batch.stream().map(Entry::data).toList();
        long sizeBytes = Entry.getCostBytes(batch);
        window.addRequest(
            budget.sendRequest(
                sizeBytes,
                () -> client.importEntries(log, first.number(), first.timestampMillis(), payloads)),
            sizeBytes);
        start = end;
      }
    }
    progress.addEntries(entries);
  }

  private void createIfEmpty(String log, LogState state, RequestWindow window) {
    if (state.firstEntryNumber() > state.lastEntryNumber()) {
      window.addRequest(client.importEntries(log, state.firstEntryNumber(), 0, List.of()), 0);
    }
  }

  /** Follows the entries and snapshots, because a property may close the log or trim it. */
  private void restoreState(String log, LogState state, RequestWindow window, ByteBudget budget) {
    WriteCondition complete = WriteCondition.ofLastEntryNumber(state.lastEntryNumber());
    if (!state.exists()) {
      window.addRequest(client.deleteIf(log, complete), 0);
    } else if (!state.properties().isEmpty()) {
      for (LogProperties updates : splitProperties(state.properties())) {
        int sizeBytes = updates.estimateBytes();
        window.addRequest(
            budget.sendRequest(
                sizeBytes, () -> client.appendBatchIf(log, complete, List.of(), updates)),
            sizeBytes);
      }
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

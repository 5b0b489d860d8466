package io.gemlog.backup;

import io.gemlog.client.BackupClient;
import io.gemlog.client.NamePage;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import java.io.IOException;
import java.util.List;

/** Writes a snapshot to an empty cluster, which may have any number of shards. */
public record BackupRestore(BackupClient client, BackupDirectory directory, Progress progress) {
  public void restoreSnapshot(Snapshot snapshot) throws IOException, InterruptedException {
    NamePage cluster = client.listNames(0, null).join();
    if (cluster.clusterId().equals(snapshot.clusterId())) {
      throw new IOException(
          "the backup is of clusterId=%s; restore it to a cluster with a new cluster-id, which old clients refuse"
              .formatted(snapshot.clusterId()));
    }
    if (NameScanner.countNames(client, cluster.shardCount(), 1) > 0) {
      throw new IOException(
          "clusterId=%s is not empty; restore to a cluster that has never been written"
              .formatted(cluster.clusterId()));
    }
    progress.runShards(snapshot.shards().size(), shard -> restoreShard(snapshot, shard));
  }

  private void restoreShard(Snapshot snapshot, int shard) throws IOException {
    RequestWindow window = new RequestWindow();
    try (ShardReader reader = new ShardReader(directory, snapshot, shard)) {
      for (LogImage log = reader.readLog(); log != null; log = reader.readLog()) {
        String name = log.name().toString();
        reader.readEntries(log, entries -> importEntries(name, entries, window));
        restoreState(name, log.state(), window);
        progress.addLog();
      }
    }
    window.awaitAll();
  }

  /** Sends one write for each run of entries with the same timestamp. */
  private void importEntries(String log, List<Entry> entries, RequestWindow window) {
    int start = 0;
    for (int end = 1; end <= entries.size(); end++) {
      Entry first = entries.get(start);
      if (end == entries.size() || entries.get(end).timestampMillis() != first.timestampMillis()) {
        List<Entry> batch = entries.subList(start, end);
        List<byte[]> payloads = batch.stream().map(Entry::data).toList();
        window.addRequest(
            client.importEntries(log, first.number(), first.timestampMillis(), payloads),
            Entry.getCostBytes(batch));
        start = end;
      }
    }
    progress.addEntries(entries);
  }

  /** Follows the entries, because a property may close the log. */
  private void restoreState(String log, LogState state, RequestWindow window) {
    WriteCondition complete = WriteCondition.ofLastEntryNumber(state.lastEntryNumber());
    if (state.firstEntryNumber() > state.lastEntryNumber()) {
      window.addRequest(client.importEntries(log, state.firstEntryNumber(), 0, List.of()), 0);
    }
    if (!state.exists()) {
      window.addRequest(client.deleteIf(log, complete), 0);
    } else if (!state.properties().isEmpty()) {
      window.addRequest(
          client.appendBatchIf(log, complete, List.of(), state.properties()),
          state.properties().estimateBytes());
    }
  }
}

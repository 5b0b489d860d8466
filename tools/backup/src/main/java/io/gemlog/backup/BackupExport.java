package io.gemlog.backup;

import io.gemlog.client.BackupClient;
import io.gemlog.client.NamePage;
import io.gemlog.client.ShardHistory;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.tenant.TenantRule;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds a snapshot of a running cluster to a directory, fetching only the new entries. */
public record BackupExport(
    BackupClient client,
    AdminConnector adminConnector,
    BackupDirectory directory,
    Progress progress) {
  public Snapshot exportCluster() throws IOException, InterruptedException {
    NamePage cluster = client.listNames(0, null).join();
    // The files keep the ranges of bootstrap, whatever is split before or during an export.
    int shardCount = cluster.shardMap().getInitialCount();
    try (Closeable _ = directory.lockForExport()) {
      Snapshot previous = directory.findLatestSnapshot();
      if (previous != null
          && !(previous.clusterId().equals(cluster.clusterId())
              && previous.shards().size() == shardCount)) {
        throw new IOException(
            "directory=%s holds a backup of clusterId=%s with %d initial shards, not of clusterId=%s with %d"
                .formatted(
                    directory.root(),
                    previous.clusterId(),
                    previous.shards().size(),
                    cluster.clusterId(),
                    shardCount));
      }
      if (previous != null && previous.predatesBootstrap(client.getBootstrapId())) {
        throw new IOException(
            "directory=%s holds a backup of bootstrapId=%x, but clusterId=%s was recreated with bootstrapId=%x; export to a new directory"
                .formatted(
                    directory.root(),
                    previous.bootstrapId(),
                    cluster.clusterId(),
                    client.getBootstrapId()));
      }
      directory.discardPendingExport(previous, shardCount);
      Snapshot.Shard[] shards = new Snapshot.Shard[shardCount];
      progress.runShards(shards.length, shard -> shards[shard] = exportShard(shard, previous));
      // After the logs, so that it covers a salvage during the export.
      long[] unusedNumbers = UnusedNames.readByInitialShard(client);
      Arrays.setAll(
          shards,
          shard ->
              new Snapshot.Shard(
                  shards[shard].logCount(), shards[shard].dataBytes(), unusedNumbers[shard]));
      // The probes above have read every shard.
      List<ShardHistory> histories = client.getShardHistories().join();
      if (previous != null) {
        checkSameHistory(previous, histories);
      }
      Snapshot snapshot =
          new Snapshot(
              previous == null ? 1 : previous.number() + 1,
              cluster.clusterId(),
              client.getBootstrapId(),
              List.of(shards),
              fetchRules(),
              histories.stream().map(ShardHistory::mark).toList());
      directory.commitSnapshot(snapshot);
      return snapshot;
    }
  }

  /** The entries show a rollback only while the cluster retains those of the last export. */
  private static void checkSameHistory(Snapshot previous, List<ShardHistory> histories)
      throws IOException {
    for (int shard = 0; shard < Math.min(previous.marks().size(), histories.size()); shard++) {
      if (histories.get(shard).omitsMark(previous.marks().get(shard))) {
        throw new IOException(
            "the cluster has lost data: shard=%d was rolled back behind snapshot=%d; export to a new directory"
                .formatted(shard, previous.number()));
      }
    }
  }

  private List<TenantRule> fetchRules() throws IOException {
    try (AdminClient admin = adminConnector.connectAdmin()) {
      return admin.getTenants().listRules().join();
    }
  }

  /** Joins the shard's names with the previous index, which has the same order. */
  private Snapshot.Shard exportShard(int shard, @Nullable Snapshot previous) throws IOException {
    Snapshot.Shard retained =
        previous == null ? Snapshot.Shard.EMPTY : previous.shards().get(shard);
    try (ShardReader previousLogs =
            previous == null ? null : new ShardReader(directory, previous, shard);
        FrameWriter data = new FrameWriter(directory.getDataFile(shard), retained.dataBytes());
        FrameWriter index = new FrameWriter(directory.getPendingIndexFile(shard), 0)) {
      LogCopier copier = new LogCopier(client, data, index, progress);
      NameScanner names = new NameScanner(client, shard);
      LogImage previousLog = previousLogs == null ? null : previousLogs.readLog();
      long logCount = 0;
      for (LogName name = names.readName(); name != null; name = names.readName(), logCount++) {
        if (previousLogs != null && previousLog != null && previousLog.name().equals(name)) {
          copier.addLog(previousLog, previousLogs.readLastEntry(previousLog));
          previousLog = previousLogs.readLog();
        } else {
          copier.addLog(new LogImage(name, LogState.NEVER_WRITTEN, List.of()), null);
        }
      }
      if (previousLog != null) {
        throw LogCopier.createRegressionError(previousLog, LogState.NEVER_WRITTEN);
      }
      copier.finishLogs();
      data.sync();
      index.sync();
      return new Snapshot.Shard(logCount, data.getOffset(), /* unusedLastEntryNumber= */ 0);
    }
  }
}

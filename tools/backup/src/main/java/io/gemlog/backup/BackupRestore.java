package io.gemlog.backup;

import io.gemlog.backup.RestoreMarker.Stage;
import io.gemlog.client.BackupClient;
import io.gemlog.client.NamePage;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.tenant.TenantCommand.ImportRules;
import io.gemlog.protocol.tenant.TenantRule;
import io.gemlog.protocol.tenant.TenantRules;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Writes a snapshot to an empty cluster with any number of shards, or continues doing so. */
public record BackupRestore(
    BackupClient client,
    AdminConnector adminConnector,
    BackupDirectory directory,
    Progress progress) {

  private static final int MAX_IMPORT_ATTEMPTS = 100;

  public void restoreSnapshot(Snapshot snapshot) throws IOException, InterruptedException {
    NamePage cluster = client.listNames(0, null).join();
    if (cluster.clusterId().equals(snapshot.clusterId())) {
      throw new IOException(
          "the backup is of clusterId=%s; restore it to a cluster with a new cluster-id, which old clients refuse"
              .formatted(snapshot.clusterId()));
    }
    var marker = new RestoreMarker(adminConnector, snapshot);
    // After the confirmation, applications may have changed the logs.
    Stage stage = client.awaitsCursorReset() ? marker.readStage() : Stage.NONE;
    if (stage == Stage.NONE) {
      beginRestore(cluster, marker);
    }
    if (stage != Stage.RULES) {
      restoreLogs(snapshot, /* continuing= */ stage == Stage.LOGS);
      marker.writeStage(Stage.RULES);
    }
    importLosses(snapshot);
    importRules(snapshot.rules());
    Progress restored = progress;
    if (stage != Stage.NONE) {
      // It has taken each conflict for a write of an earlier attempt.
      Progress compared = stage == Stage.RULES ? progress : new Progress();
      restored =
          new BackupVerification(directory, snapshot, compared)
              .compareCluster(client, adminConnector);
    }
    marker.writeStage(Stage.NONE);
    restored.checkSnapshotsExported("everything else is restored");
  }

  private void beginRestore(NamePage cluster, RestoreMarker marker)
      throws IOException, InterruptedException {
    if (NameScanner.countNames(client, cluster.shardMap(), 1) > 0) {
      throw new IOException(
          "clusterId=%s is not empty, and has no unfinished restore of this snapshot; restore to a cluster that has never been written"
              .formatted(cluster.clusterId()));
    }
    try (AdminClient admin = adminConnector.connectAdmin()) {
      admin.requireCursorReset().join();
    }
    marker.writeStage(Stage.LOGS);
  }

  private void restoreLogs(Snapshot snapshot, boolean continuing)
      throws IOException, InterruptedException {
    AtomicLong reservedGapCount = new AtomicLong();
    ByteBudget budget = new ByteBudget();
    CapacityRetry retry = new CapacityRetry();
    progress.runShards(
        snapshot.shards().size(),
        shard -> {
          var target =
              new ClusterTarget(
                  client, adminConnector, budget, reservedGapCount, retry, continuing);
          new LogRestorer(directory, snapshot, target, progress).restoreShard(shard);
          target.awaitWrites();
        });
  }

  /** Follows the logs, which a quota could refuse. */
  private void importRules(List<TenantRule> exported) throws IOException {
    List<TenantRule> rules =
        exported.stream().sorted(Comparator.comparingInt(TenantRules::getBucketNumber)).toList();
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
}

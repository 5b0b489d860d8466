package io.gemlog.backup;

import io.gemlog.client.BackupClient;
import io.gemlog.client.LogSlice;
import io.gemlog.client.NamePage;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.TenantRule;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Checks a snapshot. The first damaged frame or difference fails with an {@link IOException}. */
public record BackupVerification(BackupDirectory directory, Snapshot snapshot, Progress progress) {
  private static final String RESTORE_ADVICE = "a restore brings back everything else";

  /** Runs a restore without a cluster, which reads every frame and tests every write. */
  public void verifyFiles() throws IOException, InterruptedException {
    progress.runShards(snapshot.shards().size(), shard -> restoreShard(shard, progress));
    progress.checkSnapshotsExported(RESTORE_ADVICE);
  }

  private void restoreShard(int shard, Progress restored) throws IOException {
    new LogRestorer(directory, snapshot, new DryRunTarget(), restored).restoreShard(shard);
  }

  /**
   * Also compares the snapshot with a cluster. The exported cluster may have later writes; any
   * other must be identical, except for expired logs and what retention has trimmed.
   */
  public void verifyCluster(BackupClient client, AdminConnector adminConnector)
      throws IOException, InterruptedException {
    compareCluster(client, adminConnector).checkSnapshotsExported(RESTORE_ADVICE);
  }

  /** Accepts a backup that lacks snapshots of logs, which the result counts. */
  Progress compareCluster(BackupClient client, AdminConnector adminConnector)
      throws IOException, InterruptedException {
    NamePage cluster = client.listNames(0, null).join();
    boolean exact = !cluster.clusterId().equals(snapshot.clusterId());
    if (!exact && snapshot.predatesBootstrap(client.getBootstrapId())) {
      throw new IOException(
          "clusterId=%s was recreated: it has bootstrapId=%x, but %x in the backup"
              .formatted(cluster.clusterId(), client.getBootstrapId(), snapshot.bootstrapId()));
    }
    Progress restored = new Progress();
    progress.runShards(
        snapshot.shards().size(),
        shard -> {
          restoreShard(shard, restored);
          compareShard(client, shard, exact);
        });
    long logCount = snapshot.countLogs() + progress.getPartNames().size();
    if (exact && NameScanner.countNames(client, cluster.shardMap(), logCount + 1) > logCount) {
      throw new IOException("the cluster has more logs than the backup's logCount=" + logCount);
    }
    Map<Integer, Long> missing = exact ? UnusedNames.findMissingLosses(client, snapshot) : Map.of();
    if (!missing.isEmpty()) {
      throw new IOException(
          "the unused names of shards="
              + missing.keySet()
              + " are behind the loss that the exported cluster had accepted");
    }
    if (exact) {
      compareRules(adminConnector);
    }
    return restored;
  }

  /** The cluster may have further rules, and a later revocation of a subject. */
  private void compareRules(AdminConnector adminConnector) throws IOException {
    Map<String, Long> revokedMillis = new HashMap<>();
    Map<String, QuotaLimits> quotas = new HashMap<>();
    try (AdminClient admin = adminConnector.connectAdmin()) {
      for (TenantRule rule : admin.getTenants().listRules().join()) {
        if (rule instanceof Revocation revocation) {
          revokedMillis.put(revocation.subject(), revocation.issuedBeforeMillis());
        } else if (rule instanceof PrefixQuota quota) {
          quotas.put(quota.prefix(), quota.limits());
        }
      }
    }
    for (TenantRule rule : snapshot.rules()) {
      if (rule instanceof Revocation revocation
          ? revokedMillis.getOrDefault(rule.getKey(), Long.MIN_VALUE)
              < revocation.issuedBeforeMillis()
          : rule instanceof PrefixQuota quota
              && !quota.limits().equals(quotas.get(rule.getKey()))) {
        throw new IOException("the cluster lacks the backup's rule=" + rule);
      }
    }
  }

  private void compareShard(BackupClient client, int shard, boolean exact) throws IOException {
    RequestWindow window = new RequestWindow();
    try (ShardReader reader = new ShardReader(directory, snapshot, shard)) {
      for (LogImage log = reader.readLog(); log != null; log = reader.readLog()) {
        Map<String, LogImage> parts =
            exact
                ? progress.splitLog(snapshot.applyLoss(log.omitBookkeeping()), snapshot)
                : Map.of(log.name().toString(), log);
        for (Map.Entry<String, LogImage> part : parts.entrySet()) {
          compareLog(client, part.getKey(), part.getValue(), exact, reader, window);
        }
        progress.addLog();
      }
    }
    window.awaitAll();
  }

  private void compareLog(
      BackupClient client,
      String name,
      LogImage log,
      boolean exact,
      ShardReader reader,
      RequestWindow window)
      throws IOException {
    LogState expected = log.state();
    window.addRequest(
        progress
            .acceptSealed(name, client.peekEntries(name, 1, 0, 1, /* includeProperties= */ true))
            .thenAccept(actual -> compareStates(name, log, actual.state(), exact)),
        expected.properties().estimateBytes());
    reader.readEntries(
        log,
        entries -> {
          window.addRequest(compareEntries(client, name, entries), Entry.getCostBytes(entries));
          progress.addEntries(entries);
        });
    for (LogImage.StoredSnapshot stored : log.snapshots()) {
      byte[] data = reader.readSnapshot(log, stored);
      window.addRequest(
          progress
              .acceptSealed(name, client.readSnapshot(name, stored.info().getId()))
              .thenAccept(slice -> compareSnapshot(name, stored.info(), data, slice)),
          data.length);
    }
  }

  /** Skips one that the cluster no longer has, which {@link #compareStates} judges. */
  private static void compareSnapshot(String log, SnapshotInfo info, byte[] data, LogSlice slice) {
    if (new SnapshotCatalog(slice.state().properties()).listSnapshots().contains(info)
        && !Arrays.equals(slice.entries().getFirst().data(), data)) {
      throw createDifference(
          "the %s of log=%s differs between the cluster and the backup"
              .formatted(info.getId(), log));
    }
  }

  private static void compareStates(String log, LogImage image, LogState state, boolean exact) {
    var catalog = new SnapshotCatalog(state.properties());
    LogState actual =
        state.exists()
            ? state.withProperties(catalog.omitBookkeeping())
            : LogImage.normalizeDeleted(state);
    LogState expected = image.state();
    if (exact && mayHaveExpired(expected) && actual.equals(expected.toDeleted())) {
      return;
    }
    if (exact
        && mayHaveExpired(expected)
        && expected.firstEntryNumber() > expected.lastEntryNumber()
        && actual.createdAfter() == expected.lastEntryNumber()) {
      // A continued restore creates a log without entries again if it has expired meanwhile.
      actual =
          new LogState(
              actual.exists(),
              actual.firstEntryNumber(),
              actual.lastEntryNumber(),
              actual.properties(),
              expected.createdAfter());
    }
    if (LifecycleProperties.hasRetention(expected) && !LogCopier.isBehind(actual, expected)) {
      if (actual.firstEntryNumber() > expected.firstEntryNumber()) {
        actual = actual.withProperties(LogStart.omitKey(actual.properties()));
        expected = expected.withProperties(LogStart.omitKey(expected.properties()));
      }
      expected = expected.withEntryRange(actual.firstEntryNumber(), expected.lastEntryNumber());
    }
    if (exact ? !actual.equals(expected) : LogCopier.isBehind(actual, expected)) {
      throw createDifference(
          "log=%s has %s in the cluster, but %s in the backup".formatted(log, actual, expected));
    }
    List<SnapshotInfo> stored =
        image.snapshots().stream().map(LogImage.StoredSnapshot::info).toList();
    if (exact && !catalog.listSnapshots().equals(stored)) {
      throw createDifference(
          "the snapshots of log=" + log + " differ between the cluster and the backup");
    }
  }

  /** A TTL may have run out at any time, since the time of the restore is unknown. */
  private static boolean mayHaveExpired(LogState state) {
    long expiresAtMillis =
        LifecycleProperties.getNumber(state, LifecycleProperties.EXPIRES_AT_MILLIS);
    return LifecycleProperties.getNumber(state, LifecycleProperties.TTL_SECONDS) >= 0
        || (expiresAtMillis >= 0 && expiresAtMillis <= System.currentTimeMillis());
  }

  /**
   * Repeats the read for the remaining entries, since that of a sealed log returns only one page.
   */
  private CompletableFuture<Void> compareEntries(
      BackupClient client, String log, List<Entry> entries) {
    if (entries.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return progress
        .acceptSealed(
            log,
            client.peekEntries(
                log,
                entries.getFirst().number(),
                entries.size(),
                Integer.MAX_VALUE,
                /* includeProperties= */ false))
        .thenCompose(slice -> compareEntries(client, log, comparePage(log, entries, slice)));
  }

  /**
   * Returns the {@code entries} after {@code slice}. Skips those that the cluster has trimmed,
   * which {@link #compareStates} judges.
   */
  private static List<Entry> comparePage(String log, List<Entry> entries, LogSlice slice) {
    List<Entry> expected =
        entries.stream()
            .dropWhile(entry -> entry.number() < slice.state().firstEntryNumber())
            .toList();
    List<Entry> actual = slice.entries();
    int comparedCount = Math.min(expected.size(), Math.max(1, actual.size()));
    for (int index = 0; index < comparedCount; index++) {
      if (actual.isEmpty() || !LogCopier.isSameEntry(expected.get(index), actual.get(index))) {
        throw createDifference(
            "entryNumber=%d of log=%s differs between the cluster and the backup"
                .formatted(expected.get(index).number(), log));
      }
    }
    return expected.subList(comparedCount, expected.size());
  }

  private static UncheckedIOException createDifference(String message) {
    return new UncheckedIOException(new IOException(message));
  }
}

package io.gemlog.backup;

import io.gemlog.client.BackupClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Pipelines the writes of one thread to a cluster. All threads share the budget and the count. */
final class ClusterTarget implements RestoreTarget {
  private final BackupClient client;
  private final AdminConnector adminConnector;
  private final ByteBudget budget;
  private final AtomicLong reservedGapCount;
  private final RequestWindow window = new RequestWindow();

  ClusterTarget(
      BackupClient client,
      AdminConnector adminConnector,
      ByteBudget budget,
      AtomicLong reservedGapCount) {
    this.client = client;
    this.adminConnector = adminConnector;
    this.budget = budget;
    this.reservedGapCount = reservedGapCount;
  }

  @Override
  public void reserveEntryNumbers(long lastEntryNumber) throws IOException {
    long gapCount = RecoveryHistory.countGaps(lastEntryNumber);
    if (gapCount > reservedGapCount.get()) {
      try (AdminClient admin = adminConnector.connectAdmin()) {
        admin.reserveEntryNumbers(lastEntryNumber).join();
      }
      reservedGapCount.accumulateAndGet(gapCount, Math::max);
    }
  }

  @Override
  public void importEntries(
      String log, long firstEntryNumber, long timestampMillis, List<Entry> entries) {
    List<byte[]> payloads = entries.stream().map(Entry::data).toList();
    sendWrite(
        Entry.getCostBytes(entries),
        () -> client.importEntries(log, firstEntryNumber, timestampMillis, payloads));
  }

  @Override
  public void importSnapshot(String log, SnapshotInfo info, byte[] data) {
    sendWrite(data.length, () -> client.importSnapshot(log, info, data));
  }

  @Override
  public void updateProperties(String log, WriteCondition condition, LogProperties updates) {
    sendWrite(
        updates.estimateBytes(), () -> client.appendBatchIf(log, condition, List.of(), updates));
  }

  @Override
  public void deleteLog(String log, WriteCondition condition) {
    window.addRequest(client.deleteIf(log, condition), 0);
  }

  @Override
  public void claimWriterEpoch(String log, long epoch) {
    window.addRequest(client.claimWriterEpoch(log, epoch), 0);
  }

  void awaitWrites() {
    window.awaitAll();
  }

  private void sendWrite(long sizeBytes, Supplier<CompletableFuture<?>> sender) {
    window.addRequest(budget.sendRequest(sizeBytes, sender), sizeBytes);
  }
}

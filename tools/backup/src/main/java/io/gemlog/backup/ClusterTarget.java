package io.gemlog.backup;

import io.gemlog.client.BackupClient;
import io.gemlog.client.ConflictException;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.Failures;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Pipelines the writes of one thread to a cluster. A write that may need capacity in the log index
 * may be repeated, so it waits for the log's earlier writes, and the later ones for it. All threads
 * share the constructor's arguments.
 *
 * <p>Every attempt of a restore sends the same writes, and the cluster has a prefix of those of
 * each log. One that it already has either conflicts, or has no effect.
 */
final class ClusterTarget implements RestoreTarget {
  private final BackupClient client;
  private final AdminConnector adminConnector;
  private final ByteBudget budget;
  private final AtomicLong reservedGapCount;
  private final CapacityRetry retry;
  private final RequestWindow window = new RequestWindow();

  /** Whether an earlier attempt has written some of the logs. */
  private final boolean continuing;

  private String currentLog = "";

  /** The current log's last entry number in the cluster, as far as a conflict has shown it. */
  private AtomicLong storedEntryNumber = new AtomicLong();

  /** Whether the previous write imported entries to the current log, which therefore exists. */
  private boolean importingEntries;

  /** Completes once the next pipelined write of the current log may be sent. */
  private CompletableFuture<?> gate = CompletableFuture.allOf();

  /** Completes once the cluster has all earlier writes of the current log. */
  private CompletableFuture<?> written = gate;

  ClusterTarget(
      BackupClient client,
      AdminConnector adminConnector,
      ByteBudget budget,
      AtomicLong reservedGapCount,
      CapacityRetry retry,
      boolean continuing) {
    this.continuing = continuing;
    this.retry = retry;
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
    if (log.equals(currentLog)
        && !entries.isEmpty()
        && entries.getLast().number() <= storedEntryNumber.get()) {
      return;
    }
    List<byte[]> payloads = entries.stream().map(Entry::data).toList();
    long sizeBytes = Entry.getCostBytes(entries);
    Supplier<CompletableFuture<?>> sender =
        () -> client.importEntries(log, firstEntryNumber, timestampMillis, payloads);
    if (importingEntries && log.equals(currentLog)) {
      CompletableFuture<?> write =
          budget.sendRequest(sizeBytes, () -> skipConflict(sendPipelined(sender)));
      written = CompletableFuture.allOf(written, write);
      window.addRequest(write, sizeBytes);
    } else {
      sendRepeatably(log, sizeBytes, sender);
    }
    importingEntries = true;
  }

  @Override
  public void importSnapshot(String log, SnapshotInfo info, byte[] data) {
    sendRepeatably(log, data.length, () -> client.importSnapshot(log, info, data));
  }

  @Override
  public void updateProperties(String log, WriteCondition condition, LogProperties updates) {
    sendRepeatably(
        log,
        updates.estimateBytes(),
        () -> client.appendBatchIf(log, condition, List.of(), updates));
  }

  @Override
  public void deleteLog(String log, WriteCondition condition, LogProperties keptProperties) {
    sendRepeatably(
        log,
        keptProperties.estimateBytes(),
        () -> client.deleteKeeping(log, condition, keptProperties));
  }

  @Override
  public void claimWriterEpoch(String log, long epoch) {
    sendRepeatably(log, 0, () -> client.claimWriterEpoch(log, epoch));
  }

  void awaitWrites() {
    window.awaitAll();
  }

  private CompletableFuture<?> sendPipelined(Supplier<CompletableFuture<?>> sender) {
    CompletableFuture<CompletableFuture<?>> sent = gate.thenApply(_ -> sender.get());
    gate = sent;
    return sent.thenCompose(write -> write);
  }

  private void sendRepeatably(String log, long sizeBytes, Supplier<CompletableFuture<?>> sender) {
    CompletableFuture<?> previous = log.equals(currentLog) ? written : CompletableFuture.allOf();
    storedEntryNumber = log.equals(currentLog) ? storedEntryNumber : new AtomicLong();
    currentLog = log;
    importingEntries = false;
    gate =
        budget.sendRequest(
            sizeBytes, () -> skipConflict(previous.thenCompose(_ -> retry.sendWrite(sender))));
    written = gate;
    window.addRequest(gate, sizeBytes);
  }

  private CompletableFuture<?> skipConflict(CompletableFuture<?> write) {
    AtomicLong stored = storedEntryNumber;
    return !continuing
        ? write
        : write.exceptionallyCompose(
            failure -> {
              if (Failures.unwrapFailure(failure) instanceof ConflictException conflict) {
                stored.accumulateAndGet(conflict.getLastEntryNumber(), Math::max);
                return CompletableFuture.completedFuture(null);
              }
              return CompletableFuture.failedFuture(failure);
            });
  }
}

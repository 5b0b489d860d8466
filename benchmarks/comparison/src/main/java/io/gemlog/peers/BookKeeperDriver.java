package io.gemlog.peers;

import static java.util.Objects.requireNonNull;

import io.gemlog.bench.driver.AppendOutcome;
import io.gemlog.bench.driver.Driver;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.conf.ClientConfiguration;

/** One ledger per log, with an ensemble and a write quorum of three. */
final class BookKeeperDriver implements Driver {
  private static final int COPY_COUNT = 3;
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofMinutes(1);

  /** How many bookies an append waits for, and whether a ledger replaces one that fails. */
  enum Replication {
    QUORUM_3(3, false),
    QUORUM_2(2, false),
    /**
     * A ledger keeps a failed bookie while the other two answer, so new entries have two copies.
     */
    QUORUM_2_NO_REPLACEMENT(2, true);

    private final int acknowledgmentQuorum;
    private final boolean delayEnsembleChange;

    Replication(int acknowledgmentQuorum, boolean delayEnsembleChange) {
      this.acknowledgmentQuorum = acknowledgmentQuorum;
      this.delayEnsembleChange = delayEnsembleChange;
    }
  }

  private final int acknowledgmentQuorum;
  private final BookKeeper client;
  private final Map<String, LedgerHandle> ledgers = new ConcurrentHashMap<>();
  private final ScheduledExecutorService watchdog = Executors.newSingleThreadScheduledExecutor();

  /** Each ledger's last submitted entry id at the previous scan. The watchdog's thread owns it. */
  private final Map<LedgerHandle, Long> submittedEntryIds = new HashMap<>();

  BookKeeperDriver(String metadataUri, Deployment.Environment environment, Replication replication)
      throws IOException, InterruptedException, BKException {
    acknowledgmentQuorum = replication.acknowledgmentQuorum;
    ClientConfiguration configuration = new ClientConfiguration();
    configuration.setMetadataServiceUri(metadataUri);
    configuration.setUseV2WireProtocol(true).setThrottleValue(0);
    configuration.setNumWorkerThreads(environment.workload().generator().eventLoops());
    configuration.setDelayEnsembleChange(replication.delayEnsembleChange);
    // The short timeout serves only to start a replacement.
    if (environment.fastFailover() && !replication.delayEnsembleChange) {
      configuration.setAddEntryTimeout(1).setTimeoutMonitorIntervalSec(1);
    } else {
      configuration.setAddEntryTimeout((int) Deployment.CLIENT_TIMEOUT.toSeconds());
    }
    client = new BookKeeper(configuration);
    // A bookie listens before it registers.
    BookKeeperAdmin admin = new BookKeeperAdmin(client);
    Instant deadline = Instant.now().plus(REGISTRATION_TIMEOUT);
    do {
      Thread.sleep(200);
    } while (admin.getAvailableBookies().size() < environment.getServerCount()
        && Instant.now().isBefore(deadline));
    long periodSeconds = Deployment.CLIENT_TIMEOUT.toSeconds();
    var _ =
        watchdog.scheduleWithFixedDelay(
            this::closeStalledLedgers, periodSeconds, periodSeconds, TimeUnit.SECONDS);
  }

  /**
   * With a quorum of two, the client can leave appends pending after a fault, beyond its own
   * timeout. Closing their ledger fails them, so that the run ends and counts them.
   */
  private void closeStalledLedgers() {
    for (LedgerHandle ledger : ledgers.values()) {
      Long submittedEntryId = submittedEntryIds.put(ledger, ledger.getLastAddPushed());
      if (submittedEntryId != null && ledger.getLastAddConfirmed() < submittedEntryId) {
        var _ = ledger.closeAsync();
      }
    }
  }

  @Override
  public CompletableFuture<Long> openLog(int clientIndex, String log) {
    return client
        .newCreateLedgerOp()
        .withEnsembleSize(COPY_COUNT)
        .withWriteQuorumSize(COPY_COUNT)
        .withAckQuorumSize(acknowledgmentQuorum)
        .withDigestType(DigestType.CRC32C)
        .withPassword(new byte[0])
        .execute()
        .thenApply(
            ledger -> {
              ledgers.put(log, (LedgerHandle) ledger);
              return 0L;
            });
  }

  @Override
  public void append(int clientIndex, String log, byte[] data, Consumer<AppendOutcome> callback) {
    requireNonNull(ledgers.get(log), "a ledger exists only for logs opened before the run")
        .asyncAddEntry(
            data,
            (code, _, entryId, _) ->
                callback.accept(
                    code == BKException.Code.OK
                        ? AppendOutcome.ofAcknowledgment(entryId + 1, acknowledgmentQuorum)
                        : AppendOutcome.ofUnknown(BKException.getMessage(code))),
            null);
  }

  @Override
  public void close() {
    watchdog.shutdownNow();
    try {
      client.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (BKException e) {
      throw new IllegalStateException("closing the BookKeeper client failed", e);
    }
  }
}

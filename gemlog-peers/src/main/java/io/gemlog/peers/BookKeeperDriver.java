package io.gemlog.peers;

import static java.util.Objects.requireNonNull;

import io.gemlog.bench.driver.AppendOutcome;
import io.gemlog.bench.driver.Driver;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.conf.ClientConfiguration;

/** One ledger per log, with an ensemble, a write quorum and an acknowledgment quorum of three. */
final class BookKeeperDriver implements Driver {
  private static final int COPY_COUNT = 3;
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofMinutes(1);

  private final BookKeeper client;
  private final Map<String, LedgerHandle> ledgers = new ConcurrentHashMap<>();

  BookKeeperDriver(String metadataUri, Deployment.Environment environment)
      throws IOException, InterruptedException, BKException {
    ClientConfiguration configuration = new ClientConfiguration();
    configuration.setMetadataServiceUri(metadataUri);
    configuration.setUseV2WireProtocol(true).setThrottleValue(0);
    configuration.setNumWorkerThreads(environment.workload().generator().eventLoops());
    if (environment.fastFailover()) {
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
  }

  @Override
  public CompletableFuture<Long> openLog(int clientIndex, String log) {
    return client
        .newCreateLedgerOp()
        .withEnsembleSize(COPY_COUNT)
        .withWriteQuorumSize(COPY_COUNT)
        .withAckQuorumSize(COPY_COUNT)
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
                        ? AppendOutcome.ofAcknowledgment(entryId + 1, COPY_COUNT)
                        : AppendOutcome.ofUnknown(BKException.getMessage(code))),
            null);
  }

  @Override
  public void close() {
    try {
      client.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (BKException e) {
      throw new IllegalStateException("closing the BookKeeper client failed", e);
    }
  }
}

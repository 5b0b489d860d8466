package io.gemlog.verification.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.MemoryAudit;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests of the largest legal sizes, at once and across faults, on servers with 512 MiB. */
final class LargestRequestScenarioTest extends ClusterScenario {
  private static final long HEAP_BYTES = (512L << 20) * 60 / 100;
  private static final int LOG_COUNT = 3;
  private static final int MAX_WRITE_BYTES =
      Limits.MAX_BATCH_BYTES + Limits.MAX_BATCH_ENTRIES + 2 * Limits.MAX_PROPERTIES_BYTES;

  /** With its key and their lengths, this value is within a few bytes of a write's limit. */
  private static final String LONGEST_VALUE = "v".repeat(Limits.MAX_PROPERTIES_BYTES - 16);

  private final List<String> logs =
      IntStream.range(0, LOG_COUNT)
          .mapToObj(index -> index + "n".repeat(Limits.MAX_NAME_BYTES - 1))
          .toList();
  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  LargestRequestScenarioTest() {
    super(
        /* serverCount= */ 3,
        /* shardCount= */ 12,
        MemoryShare.resolveBudget(SERVER_SETTINGS, HEAP_BYTES),
        Settings.DEFAULTS);
    MemoryAudit.scheduleChecks(simulation, cluster.getServers(), MAX_WRITE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Limits.MAX_BATCH_ENTRIES})
  void largestBatchesStayWithinTheBudget(int entryCount) {
    byte[] entry = new byte[Limits.MAX_BATCH_BYTES / entryCount];
    new SplittableRandom(entryCount).nextBytes(entry);
    List<byte[]> batch = Collections.nCopies(entryCount, entry);

    writeAcrossFaults(/* roundCount= */ 2, batch);

    for (LogSlice slice :
        awaitAll(startForEachLog(log -> client.read(log, entryCount + 1, Integer.MAX_VALUE)))) {
      assertThat(slice.entries())
          .isNotEmpty()
          .allMatch(stored -> Arrays.equals(stored.data(), entry));
    }
    assertThat(awaitAll(startForEachLog(client::getLastEntryNumber))).containsOnly(2L * entryCount);
  }

  @Test
  void largestPropertiesStayWithinTheBudget() {
    int keyCount = Limits.MAX_LOG_PROPERTIES_BYTES / Limits.MAX_PROPERTIES_BYTES;

    writeAcrossFaults(keyCount, List.of());

    assertThat(awaitAll(startForEachLog(client::getState)))
        .allMatch(state -> state.properties().getKeyCount() == keyCount);
  }

  /** A primary loses its disk during the last round. After its repair, all servers lose power. */
  private void writeAcrossFaults(int roundCount, List<byte[]> batch) {
    for (int round = 1; round <= roundCount; round++) {
      LogProperties updates = createProperty(round);
      WriteCondition condition =
          new WriteCondition(
              WriteCondition.ANY_ENTRY_NUMBER,
              WriteCondition.Existence.ANY,
              round == 1 ? LogProperties.EMPTY : createProperty(round - 1));
      var writes = startForEachLog(log -> client.appendBatchIf(log, condition, batch, updates));
      if (round == roundCount) {
        waitUntil(() -> writes.stream().anyMatch(CompletableFuture::isDone));
        wipe(
            cluster.getServer(
                cluster.getMonitor().getShardOf(logs.getLast()).getPrimary().serverId()));
      }
      awaitAll(writes);
    }
    recoverCluster();
    powerOff(cluster.getServers().toArray(ClusterNode[]::new));
    recoverCluster();
  }

  private static LogProperties createProperty(int round) {
    return LogProperties.of(Map.of("key" + round, LONGEST_VALUE));
  }

  private <T> List<CompletableFuture<T>> startForEachLog(
      Function<String, CompletableFuture<T>> request) {
    return logs.stream().map(request).toList();
  }

  private <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
    return futures.stream().map(this::awaitResult).toList();
  }
}

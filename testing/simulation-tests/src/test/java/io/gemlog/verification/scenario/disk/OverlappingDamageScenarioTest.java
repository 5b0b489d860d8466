package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.RejectedException;
import io.gemlog.protocol.LogName;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import io.gemlog.verification.scenario.SingleShardScenario;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Six logs of one entry, in blocks of two. Two replicas have the blocks (0, 1), (2, 3) and (4, 5).
 * The third wrote its run before logs 1 and 3 existed, and so has (0, 2) and (4, 5).
 */
final class OverlappingDamageScenarioTest extends SingleShardScenario {
  private static final List<String> LOGS =
      IntStream.range(0, 6)
          .mapToObj(index -> LogName.of("log/" + index))
          .sorted()
          .map(LogName::toString)
          .toList();

  private final List<ClusterNode> servers = cluster.getServers();

  OverlappingDamageScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "64KiB")
            .with(StorageSettings.TAIL_CACHE_SIZE, "1B")
            .with(StorageSettings.BLOCK_SIZE, "1KiB")
            .with(StorageSettings.SCRUB_INTERVAL, "2s"));
    appendEntries(0, 2, 4, 5);
    flushMemtable(servers.get(2));
    appendEntries(1, 3);
    flushMemtable(servers.get(0));
    flushMemtable(servers.get(1));
  }

  /** No replica can tell which change follows that of log 2. */
  @Test
  void overlappingBlocksWithDifferentEntriesAreRepaired() {
    corruptRun(servers.get(0), 50);
    corruptRun(servers.get(1), 50);
    corruptRun(servers.get(2), 75);

    runFor(ofSeconds(15));

    assertThat(getBlockedShards()).isEmpty();
    forEachSoleMember(() -> assertReadable(0, 1, 2, 3, 4, 5));
  }

  @Test
  void blockWithoutAnyIntactCopyIsNotRetired() {
    corruptRun(servers.get(0), 80);
    corruptRun(servers.get(1), 80);
    corruptRun(servers.get(2), 75);

    runFor(ofSeconds(30));

    assertThat(getBlockedShards()).isNotEmpty();
    assertFails(client.read(LOGS.get(5), 1, 1), RejectedException.class);
  }

  private void appendEntries(int... indexes) {
    for (int index : indexes) {
      awaitResult(client.append(LOGS.get(index), encode(createEntry(index))));
    }
    runFor(ofSeconds(1));
  }

  private void flushMemtable(ClusterNode server) {
    powerOff(server);
    recoverCluster();
  }

  private static void corruptRun(ClusterNode server, int offsetPercentage) {
    List<String> runs = ShardScenario.listRuns(server);
    assertThat(runs).hasSize(1);
    long offset = server.getDisk().getFileSize(runs.getFirst()) * offsetPercentage / 100;
    server.getDisk().flipBit(runs.getFirst(), offset * Byte.SIZE);
  }

  private void assertReadable(int... indexes) {
    for (int index : indexes) {
      assertThat(decode(awaitResult(client.read(LOGS.get(index), 1, 10)).entries()))
          .containsExactly(createEntry(index));
    }
  }

  private static String createEntry(int index) {
    return Incompressible.createText(index, 600);
  }
}

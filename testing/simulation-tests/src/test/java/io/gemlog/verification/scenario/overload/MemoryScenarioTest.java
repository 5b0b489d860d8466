package io.gemlog.verification.scenario.overload;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.MemoryAudit;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Five primaries together send one backup more than it may hold. */
final class MemoryScenarioTest extends ClusterScenario {
  private static final int ENTRY_BYTES = 20 << 10;

  private final ClusterNode backup = cluster.getServer(1);
  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  MemoryScenarioTest() {
    super(
        /* serverCount= */ 6,
        /* shardCount= */ 60,
        SERVER_SETTINGS
            .with(ReplicationSettings.MAX_PENDING_BYTES, "2MiB")
            .with(StorageSettings.MAX_UNFLUSHED_BYTES, "2MiB"),
        Settings.DEFAULTS);
  }

  @Test
  void backupDiscardsExcessRecordsAndStaysAMember() {
    List<ShardConfiguration> shards = cluster.getMonitor().getShards();
    var acknowledgments = messages.select(Acknowledge.class).from(backup).drop();

    var appends = appendThroughBackup(600, ENTRY_BYTES);
    runFor(ofSeconds(1));
    acknowledgments.stopDropping();

    assertThat(appends).allMatch(append -> awaitResult(append).copyCount() == 3);
    assertThat(wasLogged("Discarding the stream")).isTrue();
    assertThat(cluster.getMonitor().getShards()).isEqualTo(shards);
  }

  @Test
  void recordsAheadOfTheViewAreBounded() {
    var updates = messages.select(ViewUpdate.class).to(backup).drop();
    powerOff(cluster.getServer(2));
    runFor(ofSeconds(1));

    var appends = appendThroughBackup(600, ENTRY_BYTES);
    runFor(ofSeconds(1));
    updates.stopDropping();

    assertThat(appends).allMatch(append -> awaitResult(append).lastEntryNumber() == 1);
  }

  @Test
  void largestEntriesReachALearnerAlthoughEachExceedsTheLimits() {
    List<String> logs = selectLogsWithBackup(backup, 3);
    wipe(backup);
    for (String log : logs) {
      awaitResult(client.append(log, new byte[Limits.MAX_ENTRY_BYTES]));
    }
    MemoryAudit.scheduleChecks(simulation, List.of(backup), Limits.MAX_ENTRY_BYTES);

    recoverCluster();

    for (String log : logs) {
      assertThat(awaitResult(client.readLast(log, 1)).entries().getFirst().data())
          .hasSize(Limits.MAX_ENTRY_BYTES);
    }
  }

  private List<CompletableFuture<Acknowledgment>> appendThroughBackup(
      int logCount, int entryBytes) {
    MemoryAudit.scheduleChecks(simulation, cluster.getServers(), entryBytes);
    return selectLogsWithBackup(backup, logCount).stream()
        .map(log -> client.append(log, new byte[entryBytes]))
        .toList();
  }
}

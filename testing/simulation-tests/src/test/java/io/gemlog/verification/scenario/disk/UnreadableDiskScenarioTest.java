package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The primary's disk fails reads, while its writes succeed. */
final class UnreadableDiskScenarioTest extends ShardScenario {
  private final List<String> entries = new ArrayList<>(List.of("a"));

  UnreadableDiskScenarioTest() {
    super(
        /* serverCount= */ 3,
        Settings.DEFAULTS
            .with(StorageSettings.MEMTABLE_SIZE, "16KiB")
            .with(StorageSettings.TAIL_CACHE_SIZE, "64B")
            .with(StorageSettings.READ_CACHE_SIZE, "1KiB"));
    while (entries.size() < 4) {
      entries.add(Incompressible.createText(entries.size(), 20_000));
      append(entries.getLast());
      runFor(ofMillis(500));
    }
  }

  @Test
  void serverStaysOutUntilItsReadsSucceed() {
    primary.getDisk().setAllReadsFailing(true);

    assertReadable();
    for (int count = 0; count < 60; count++) {
      runFor(ofSeconds(1));
      assertThat(getMembers()).containsExactlyInAnyOrder(backup1, backup2);
    }
    assertThat(awaitResult(cluster.getAdmin().getStatus()).servers())
        .filteredOn(ServerStatus::quarantined)
        .extracting(server -> server.info().id())
        .containsExactly(primary.getId());

    primary.getDisk().setAllReadsFailing(false);
    assertEveryReplicaHolds(entries.toArray(String[]::new));
  }

  @Test
  void onlyBackupTakesOver() {
    removeBackup2();
    primary.getDisk().setAllReadsFailing(true);

    assertReadable();
  }

  @Test
  void shardServesAgainAfterAllDisksHaveFailedReads() {
    cluster.getServers().forEach(server -> server.getDisk().setAllReadsFailing(true));
    var read = client.read(LOG, 1, entries.size());
    runFor(ofSeconds(20));
    assertThat(read).isNotDone();
    assertThat(awaitResult(client.append("other", encode("b"))).copyCount()).isEqualTo(3);

    cluster.getServers().forEach(server -> server.getDisk().setAllReadsFailing(false));

    assertReadable();
  }

  @Test
  void serverStaysIfARepairReplacesItsUnreadableRuns() {
    assertThat(listRuns(primary)).hasSizeGreaterThan(2);
    listRuns(primary).forEach(primary.getDisk()::failReads);

    assertReadable();

    assertThat(getConfiguration().version()).isEqualTo(1);
  }

  private void assertReadable() {
    var read = client.withTimeout(ofSeconds(10)).read(LOG, 1, entries.size());
    assertThat(decode(awaitResult(read).entries())).isEqualTo(entries);
  }
}

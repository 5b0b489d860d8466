package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.MemoryAudit;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every server is needed for a commit, and each appointment copies an uncommitted record again. */
final class InheritedRecordsScenarioTest extends ShardScenario {
  private static final int ENTRY_BYTES = 200 << 10;

  InheritedRecordsScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(ReplicationSettings.MIN_REPLICAS, 3)
            .with(StorageSettings.MAX_UNFLUSHED_BYTES, "384KiB"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void shardCommitsAfterPowerCutsThatInterruptEveryCommit(int powerCutCount) {
    messages.select(Acknowledge.class).drop();
    client.append(LOG, new byte[ENTRY_BYTES]);
    MemoryAudit.scheduleChecks(simulation, cluster.getServers(), ENTRY_BYTES);
    for (int count = 0; count < powerCutCount; count++) {
      runFor(ofMillis(100));
      long epoch = getConfiguration().epoch();
      powerOff(primary, backup1, backup2);
      restart(primary, backup1, backup2);
      waitUntil(() -> getConfiguration().epoch() > epoch && !getConfiguration().isFenced());
    }

    recoverCluster();

    assertThat(append("c").lastEntryNumber()).isEqualTo(3);
  }
}

package io.gemlog.verification.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.RejectedException;
import io.gemlog.replication.ReplicationSettings;
import org.junit.jupiter.api.Test;

/** A shard with {@code min-replicas=2}. */
final class MinReplicasScenarioTest extends ShardScenario {
  MinReplicasScenarioTest() {
    super(/* serverCount= */ 3, SERVER_SETTINGS.with(ReplicationSettings.MIN_REPLICAS, 2));
  }

  @Test
  void soleMemberRejectsAppendsAndServesReads() {
    removeBackup2();
    assertThat(append("b").copyCount()).isEqualTo(2);
    powerOff(backup1);
    waitForMembers(primary);

    assertFails(client.append(LOG, encode("rejected")), RejectedException.class);
    assertEntries("a", "b");

    recoverCluster();
    append("c");
    assertEntries("a", "b", "c");
  }
}

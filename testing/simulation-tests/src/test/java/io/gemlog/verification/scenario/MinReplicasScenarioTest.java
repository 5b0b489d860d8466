package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.message.PeerMessage.Replicate;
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

  @Test
  void appendThatArrivesBeforeTheBackupsAreRemovedWaitsForASecondCopy() {
    powerOff(backup1, backup2);
    var append = client.append(LOG, encode("b"));
    waitForMembers(primary);
    assertPending(append);

    restart(backup1);

    assertThat(awaitResult(append)).isEqualTo(new Acknowledgment(2, 2, /* copyCount= */ 2));
  }

  @Test
  void newSolePrimaryAnswersNoRetryFromItsReceipt() {
    var append = client.append(LOG, encode("b"));
    messages.select(Replicate.class).to(backup2).drop();
    runFor(ofMillis(50));
    wipe(primary, backup2);
    messages.stopDropping();
    waitForMembers(backup1);
    assertPending(append);

    restart(backup2);

    assertThat(awaitResult(append)).isEqualTo(new Acknowledgment(2, 2, /* copyCount= */ 2));
  }
}

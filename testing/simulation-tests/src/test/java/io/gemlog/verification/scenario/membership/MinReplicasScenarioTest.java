package io.gemlog.verification.scenario.membership;

import static io.gemlog.protocol.LifecycleProperties.EXPIRES_AT_MILLIS;
import static io.gemlog.protocol.LifecycleProperties.TTL_SECONDS;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.Map;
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
  void newSolePrimaryServesLogsUntilTheirExpiry() {
    long expiresAtMillis = caller.machine().getProcess().getClockMillis() + 20_000;
    LogProperties properties =
        LogProperties.of(
            Map.of(TTL_SECONDS, "3600", EXPIRES_AT_MILLIS, Long.toString(expiresAtMillis)));
    awaitResult(client.appendBatchIf(LOG, WriteCondition.NONE, List.of(), properties));
    runFor(ofSeconds(1));
    powerOff(primary, backup2);
    waitForMembers(backup1);

    assertEntries("a");
    assertThat(awaitResult(client.list(""))).containsExactly(LOG);

    runFor(ofSeconds(20));
    assertFails(client.read(LOG, 1, 1), RejectedException.class);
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

package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.replication.ReplicationSettings;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** A learner copies in small pages, at a fraction of the rate of the writes. */
final class SmallPageScenarioTest extends ShardScenario {
  SmallPageScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(ReplicationSettings.TRANSFER_RATE, "16KiB")
            .with(ReplicationSettings.TRANSFER_PAGE_SIZE, "256B"));
  }

  @Test
  void learnerJoinsWhileWritesContinue() {
    removeBackup2();
    appendRepeatedly();
    runFor(ofSeconds(2));
    restart(backup2);
    waitUntil(() -> getMembers().contains(backup2));

    assertThat(append("joined").copyCount()).isEqualTo(3);
  }

  private void appendRepeatedly() {
    var _ = client.append(LOG, new byte[1024]);
    simulation.schedule(ofMillis(3), this::appendRepeatedly);
  }
}

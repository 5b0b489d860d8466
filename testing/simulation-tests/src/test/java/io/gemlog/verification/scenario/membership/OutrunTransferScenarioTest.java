package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.replication.ReplicationSettings;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** The transfer rate allows a page every 4 s, and the writes exceed the largest page by half. */
final class OutrunTransferScenarioTest extends ShardScenario {
  OutrunTransferScenarioTest() {
    super(/* serverCount= */ 3, SERVER_SETTINGS.with(ReplicationSettings.TRANSFER_RATE, "64KiB"));
  }

  @Test
  void learnerJoinsWhileWritesContinue() {
    powerOff(backup2);
    appendRepeatedly();
    runFor(ofSeconds(2));
    restart(backup2);
    runFor(ofSeconds(90));

    assertThat(getMembers()).contains(backup2);
  }

  private void appendRepeatedly() {
    var _ = client.append(LOG, new byte[75 << 10]);
    simulation.schedule(ofMillis(100), this::appendRepeatedly);
  }
}

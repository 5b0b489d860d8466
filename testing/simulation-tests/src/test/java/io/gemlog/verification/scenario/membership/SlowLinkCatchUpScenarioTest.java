package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.PageFragment;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A learner lacks a record that takes longer than {@code sole-stall-timeout} on its link. */
final class SlowLinkCatchUpScenarioTest extends ShardScenario {
  private static final int ENTRY_BYTES = 2 << 20;

  @BeforeEach
  void appendWithoutBackup2() {
    removeBackup2();
    awaitResult(client.append(LOG, new byte[ENTRY_BYTES]));
    runFor(ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 30})
  void learnerRejoins(int transferSeconds) {
    network.limitInboundBandwidth(backup2.getMachine(), ENTRY_BYTES / transferSeconds);
    restart(backup2);

    runFor(ofSeconds(transferSeconds + 40L));

    assertThat(getMembers()).contains(backup2);
    assertThat(append("b").copyCount()).isEqualTo(3);
  }

  @Test
  void learnerRejoinsAfterALostFragment() {
    var lastFragments = messages.select(PageFragment.class).where(PageFragment::last).drop();
    restart(backup2);
    waitUntil(lastFragments::wasSent);

    lastFragments.stopDropping();
    recoverCluster();

    assertThat(readDisk(backup2)).hasSize(2).isEqualTo(readDisk(primary));
  }

  @Test
  void learnerRejoinsIfItsSourceFailsDuringTheRecord() {
    network.limitInboundBandwidth(backup2.getMachine(), ENTRY_BYTES / 10);
    restart(backup2);
    runFor(ofSeconds(8));

    powerOff(backup1);
    runFor(ofSeconds(60));

    assertThat(getMembers()).containsExactly(primary, backup2);
  }
}

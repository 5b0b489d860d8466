package io.gemlog.verification.scenario.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** The copy count that an acknowledgment reports. */
final class CopyCountScenarioTest extends ShardScenario {
  @Test
  void copyCountFollowsTheMembers() {
    removeBackup2();
    assertThat(append("b").copyCount()).isEqualTo(2);

    powerOff(backup1);
    assertThat(append("c").copyCount()).isEqualTo(1);

    recoverCluster();
    assertThat(append("d").copyCount()).isEqualTo(3);
  }
}

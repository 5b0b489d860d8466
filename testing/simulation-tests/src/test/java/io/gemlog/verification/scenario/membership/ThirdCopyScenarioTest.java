package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In a cluster of three, only a process that keeps pausing waits before it adds its copy. */
final class ThirdCopyScenarioTest extends ShardScenario {
  @Test
  void networkOutagesDoNotDelayTheReturnFromAPause() {
    for (int gapSeconds : List.of(2, 3, 4, 6, 10, 3)) {
      cutLinks(primary, List.of(backup1, backup2));
      cutLinks(backup1, List.of(backup2));
      runFor(ofMillis(700));
      network.healAllLinks();
      runFor(ofSeconds(gapSeconds));
    }
    backup2.getMachine().getProcess().pause();
    waitForMembers(primary, backup1);

    backup2.getMachine().getProcess().resume();
    runFor(ofSeconds(1));

    assertThat(append("b").copyCount()).isEqualTo(3);
  }

  @Test
  void eachRestartRestoresTheCopyWithinOneSecond() {
    for (int count = 0; count < 5; count++) {
      removeBackup2();

      restart(backup2);
      runFor(ofSeconds(1));

      assertThat(append("b").copyCount()).isEqualTo(3);
      recoverCluster();
    }
  }
}

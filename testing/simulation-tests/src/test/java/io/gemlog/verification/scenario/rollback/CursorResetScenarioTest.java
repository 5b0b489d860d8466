package io.gemlog.verification.scenario.rollback;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** A gateway refuses plain entry numbers according to the view of its client. */
final class CursorResetScenarioTest extends ShardScenario {
  @Test
  void idleClientLearnsOfARestoreAndOfItsConfirmationAtOnce() {
    for (int round = 0; round < 3; round++) {
      runFor(ofSeconds(1));
      awaitResult(cluster.getAdmin().requireCursorReset());
      runFor(ofMillis(10));
      assertThat(client.awaitsCursorReset()).isTrue();

      runFor(ofSeconds(1));
      awaitResult(cluster.getAdmin().confirmCursorReset());
      runFor(ofMillis(10));
      assertThat(client.awaitsCursorReset()).isFalse();
    }
  }
}

package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The controllers are down, and the shard has had more recoveries than the view lists. */
final class ArchiveOutageScenarioTest extends ShardScenario {
  private final LogCursor oldCursor = append("b").cursor();

  ArchiveOutageScenarioTest() {
    super(/* serverCount= */ 3, Settings.DEFAULTS);
  }

  @BeforeEach
  void recoverRepeatedlyAndStopTheControllers() {
    for (int count = 0; count < RecoveryHistory.getMaxLength(1) + 2; count++) {
      RecoveryHistory previous = getConfiguration().recoveries();
      crash(primary, backup1, backup2);
      restart(primary, backup1, backup2);
      waitUntil(() -> !getConfiguration().recoveries().equals(previous));
      runFor(ofMillis(100));
    }
    recoverCluster();
    runFor(ofSeconds(5));
    client = createCaller(cluster.getServerAddresses()).client();
    LogCursor recentCursor = append("c").cursor();
    cluster.getControllers().forEach(this::powerOff);
    runFor(ofSeconds(5));
    assertThat(awaitResult(client.verifyCursor(LOG, recentCursor)).entryNumber()).isEqualTo(3);
  }

  @Test
  void healthyShardVerifiesAnOldCursor() {
    var verification = client.verifyCursor(LOG, oldCursor);
    runFor(ofSeconds(35));

    assertThat(verification).isCompleted();
  }
}

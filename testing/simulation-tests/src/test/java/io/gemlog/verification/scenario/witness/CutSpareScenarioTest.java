package io.gemlog.verification.scenario.witness;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.runtime.Settings;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** After a member's failure, only the backup reaches the spare servers. */
final class CutSpareScenarioTest extends ShardScenario {
  CutSpareScenarioTest() {
    super(/* serverCount= */ 5, Settings.DEFAULTS);
  }

  @Test
  void primaryHandsOffToTheBackupThatReachesASpare() {
    var spares = listSpareServers();
    removeBackup2();
    cutLinks(primary, spares);
    runFor(ofMillis(2_500));
    long version = cluster.getMonitor().getShardOf(LOG).version();

    assertThat(append("b").copyCount()).isEqualTo(3);
    runFor(ofSeconds(30));
    assertThat(cluster.getMonitor().getShardOf(LOG).version()).isEqualTo(version);
  }
}

package io.gemlog.verification.scenario.witness;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The spare servers that a member watches first cannot be witnesses. */
final class DistantSpareScenarioTest extends ShardScenario {
  DistantSpareScenarioTest() {
    super(/* serverCount= */ 12, SERVER_SETTINGS);
  }

  @Test
  void drainedServersDoNotHideTheLastSpare() {
    List<ClusterNode> spares = listSpareServers();
    for (ClusterNode spare : spares.subList(0, spares.size() - 2)) {
      awaitResult(cluster.getAdmin().drain(spare.getId()));
    }
    runFor(ofSeconds(1));

    powerOff(backup2);

    assertThat(append("b").copyCount()).isEqualTo(3);
  }
}

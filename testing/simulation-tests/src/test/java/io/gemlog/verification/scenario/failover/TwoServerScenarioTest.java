package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.SingleShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Of two servers, the survivor has no competing proposers that could keep more copies. */
final class TwoServerScenarioTest extends SingleShardScenario {
  TwoServerScenarioTest() {
    super(/* serverCount= */ 2, SERVER_SETTINGS);
  }

  @Test
  void serverCrashesTogetherWithTheControllerLeader() {
    for (ClusterNode node : List.of(cluster.getServer(1), findController(ControllerRole.LEADER))) {
      node.setDowntime(ofHours(1));
      node.getMachine().crash();
    }

    runFor(ofMillis(1_900));

    assertThat(getMembers()).containsExactly(cluster.getServer(2));
  }
}

package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle node begins to lose its large packets, as behind a wrong MTU. Times are simulated. */
final class PacketSizeScenarioTest extends ShardScenario {
  private static final int MAX_PACKET_BYTES = 1_400;

  PacketSizeScenarioTest() {
    super(/* serverCount= */ 5, Settings.DEFAULTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void primaryIsReplaced(boolean inbound) {
    limitPacketSize(primary, inbound);
    runFor(ofSeconds(2));

    for (int second = 0; second < 20; second++) {
      assertThat(getMembers()).containsExactlyInAnyOrder(backup1, backup2);
      assertThat(awaitResult(client.append(LOG, new byte[2_000])).copyCount()).isEqualTo(3);
      runFor(ofSeconds(1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderIsDeposed(boolean inbound) {
    ClusterNode leader = findController(ControllerRole.LEADER);
    limitPacketSize(leader, inbound);
    runFor(ofSeconds(3));

    for (int second = 0; second < 10; second++) {
      assertThat(findController(ControllerRole.LEADER)).isNotEqualTo(leader);
      runFor(ofSeconds(1));
    }
    crash(primary);
    assertThat(append("b").copyCount()).isEqualTo(3);
  }

  private void limitPacketSize(ClusterNode node, boolean inbound) {
    SimulatedMachine faulty = node.getMachine();
    for (SimulatedMachine other : simulation.getMachines()) {
      network.limitPacketSize(inbound ? other : faulty, inbound ? faulty : other, MAX_PACKET_BYTES);
    }
  }
}

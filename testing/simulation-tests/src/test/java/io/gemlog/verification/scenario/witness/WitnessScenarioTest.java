package io.gemlog.verification.scenario.witness;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The choice of witnesses among twenty servers, and what their segments prove. */
final class WitnessScenarioTest extends ShardScenario {
  private final List<ClusterNode> spares = listSpareServers();

  WitnessScenarioTest() {
    super(/* serverCount= */ 20, SERVER_SETTINGS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 8, 12, 16})
  void primaryFindsTheOnlyOtherRunningServer(int spareIndex) {
    listOtherServers(primary).stream()
        .filter(server -> !server.equals(spares.get(spareIndex)))
        .forEach(this::powerOff);

    assertThat(append("b").copyCount()).isEqualTo(2);
  }

  @Test
  void serverThatKeepsFailingIsBetterThanNoWitness() {
    spares.forEach(this::powerOff);
    for (int count = 0; count < 5; count++) {
      runFor(ofSeconds(3));
      backup2.getMachine().getProcess().pause();
      runFor(ofSeconds(2));
      backup2.getMachine().getProcess().resume();
    }
    runFor(ofMillis(300));

    powerOff(backup1);

    assertThat(append("b").copyCount()).isEqualTo(2);
  }

  @Test
  void segmentWithoutARecordOfItsPrimaryProvesNothing() {
    removeBackup2();
    append("b");
    messages.select(Replicate.class).from(backup1).drop();
    powerOff(primary, cluster.getServer(getConfiguration().getCopySet().getLast().serverId()));
    waitForMembers(backup1);
    runFor(ofMillis(100));
    powerOff(backup1);

    restart(backup2);

    assertUnavailable();
    recoverCluster();
    assertEntries("a", "b");
  }
}

package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.SlowServers;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader has found the only spare server slow. */
final class SlowSpareScenarioTest extends ShardScenario {
  SlowSpareScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void slowServerStoresTheThirdCopy(int failedIndex) {
    ClusterNode spare = listSpareServers().getFirst();
    var verdicts = messages.select(SlowServers.class).where(slow -> !slow.servers().isEmpty());
    listOtherServers(spare)
        .forEach(
            server ->
                network.setExtraDelay(spare.getMachine(), server.getMachine(), ofMillis(100)));
    waitUntil(verdicts::wasSent);
    runFor(ofSeconds(1));

    powerOff(getMembers().get(failedIndex));

    for (int count = 0; count < 50; count++) {
      assertThat(append("b").copyCount()).isEqualTo(3);
      runFor(ofMillis(200));
    }
  }
}

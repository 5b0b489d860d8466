package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.verification.scenario.TimedLoadScenario;
import io.gemlog.verification.scenario.TimedLoadScenario.Measurement;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the path between two servers fails, so no third one finds either of them late. */
final class BadPathScenarioTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void appendsAvoidThePathAndKeepThreeCopies(int serverCount) {
    TimedLoadScenario scenario = new TimedLoadScenario(serverCount, 24, Settings.DEFAULTS);
    SimulatedMachine first = scenario.cluster.getServer(1).getMachine();
    SimulatedMachine second = scenario.cluster.getServer(2).getMachine();
    scenario.network.setPacketLoss(first, second, 0.25);
    scenario.network.setPacketLoss(second, first, 0.25);
    scenario.runFor(ofSeconds(10));

    Measurement later = scenario.measureAppends(ofSeconds(30));

    assertThat(later.getLatency(100)).isLessThan(ofMillis(100));
    assertThat(later.getMinCopyCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void shardsReturnToThreeMembersWhileThePathIsCut(int serverCount) {
    TimedLoadScenario scenario = new TimedLoadScenario(serverCount, 24, Settings.DEFAULTS);
    scenario.cutLinks(scenario.cluster.getServer(1), List.of(scenario.cluster.getServer(2)));
    scenario.runFor(ofSeconds(15));
    assertThat(scenario.cluster.getUnconvergedShards()).isEmpty();

    scenario.removedServerIds.clear();
    scenario.runFor(ofSeconds(15));

    assertThat(scenario.removedServerIds).isEmpty();
  }
}

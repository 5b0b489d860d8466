package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.verification.scenario.TimedLoadScenario;
import io.gemlog.verification.scenario.TimedLoadScenario.Measurement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The load gives each of six servers about 170 writes a second. Time is simulated. */
final class FailoverDrillScenarioTest {
  private static final int SHARD_COUNT = 48;
  private static final Settings LOW_RATE =
      Settings.DEFAULTS.with(ReplicationSettings.DRILL_RATE, 60);

  @Test
  void busyServersDrillOnThreeCopiesAndThenStop() {
    TimedLoadScenario scenario = new TimedLoadScenario(6, SHARD_COUNT, LOW_RATE);

    Measurement duringDrills = scenario.measureAppends(ofSeconds(20));
    List<ShardConfiguration> afterDrills = List.copyOf(scenario.cluster.getMonitor().getShards());
    scenario.runFor(ofSeconds(10));

    assertThat(afterDrills).anyMatch(shard -> shard.epoch() > 1);
    assertThat(scenario.removedServerIds).hasSizeGreaterThan(3);
    assertThat(duringDrills.getMinCopyCount()).isEqualTo(3);
    assertThat(duringDrills.getLatency(100)).isLessThan(ofMillis(30));
    assertThat(scenario.cluster.getUnconvergedShards()).isEmpty();
    assertThat(scenario.cluster.getMonitor().getShards()).isEqualTo(afterDrills);
  }

  @Test
  void serverThatPausesDuringTheDrillsCostsNoCopy() {
    TimedLoadScenario scenario = new TimedLoadScenario(6, SHARD_COUNT, LOW_RATE);
    scenario.cluster.getServers().getFirst().getMachine().getProcess().pause();

    assertThat(scenario.measureAppends(ofSeconds(5)).getMinCopyCount()).isEqualTo(3);
  }

  @Test
  void drillsOnANoisyHostDoNotMakeALaterSuspensionARelapse() {
    TimedLoadScenario scenario = new TimedLoadScenario(6, SHARD_COUNT, LOW_RATE);
    SimulatedMachine machine = scenario.cluster.getServers().getFirst().getMachine();
    for (int count = 0; count < 50; count++) {
      // An announced pause is no reason for a suspension.
      machine.getProcess().setExpectedPause(ofMillis(30));
      scenario.runFor(ofMillis(200));
      machine.stallCpu(ofMillis(30));
      scenario.runFor(ofMillis(100));
    }
    machine.getProcess().setExpectedPause(ofMillis(0));
    scenario.runFor(ofSeconds(5));

    machine.stallCpu(ofMillis(150));
    scenario.runFor(ofSeconds(1));
    assertThat(scenario.countDisplacedPrimaries()).isPositive();
    scenario.runFor(ofSeconds(5));

    assertThat(scenario.countDisplacedPrimaries()).isZero();
  }

  @Test
  void lightLoadCausesNoDrill() {
    assertNoDrill(new TimedLoadScenario(6, SHARD_COUNT, Settings.DEFAULTS));
  }

  @Test
  void clusterWithoutASpareServerNeverDrills() {
    assertNoDrill(new TimedLoadScenario(3, SHARD_COUNT, LOW_RATE));
  }

  private static void assertNoDrill(TimedLoadScenario scenario) {
    scenario.runFor(ofSeconds(5));

    assertThat(scenario.removedServerIds).isEmpty();
  }
}

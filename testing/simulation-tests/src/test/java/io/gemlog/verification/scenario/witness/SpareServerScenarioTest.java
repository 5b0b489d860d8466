package io.gemlog.verification.scenario.witness;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.LoadedScenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While a spare server runs, a fault costs no acknowledgment a copy. */
final class SpareServerScenarioTest extends LoadedScenario {
  private static final Duration FAULT_DURATION = ofSeconds(4);

  private final ClusterNode first = cluster.getServer(1);
  private final ClusterNode second = cluster.getServer(2);

  SpareServerScenarioTest() {
    super(Settings.DEFAULTS);
  }

  @Test
  void crashCostsNoCopy() {
    first.getMachine().crash();
    assertThreeCopiesThroughRecovery();
  }

  @Test
  void cleanRestartCostsNoCopy() {
    first.setDowntime(FAULT_DURATION);
    first.getMachine().stopNode();
    assertThreeCopiesThroughRecovery();
  }

  @Test
  void emptyDiskCostsNoCopy() {
    wipe(first);
    assertThreeCopiesThroughRecovery();
  }

  @Test
  void pauseCostsNoCopy() {
    first.getMachine().getProcess().pause();
    simulation.schedule(FAULT_DURATION, first.getMachine().getProcess()::resume);
    assertThreeCopiesThroughRecovery();
  }

  @Test
  void diskStallCostsNoCopy() {
    first.getDisk().stall(FAULT_DURATION);
    assertThreeCopiesThroughRecovery();
  }

  @Test
  void partitionCostsNoCopy() {
    network.partition(List.of(first.getMachine()));
    assertThreeCopiesThroughRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 1_000})
  void powerLossOfTwoServersCostsNoCopy(int delayMillis) {
    powerOff(first);
    runFor(ofMillis(delayMillis));
    powerOff(second);
    assertThreeCopiesThroughRecovery();
  }

  private void assertThreeCopiesThroughRecovery() {
    runFor(FAULT_DURATION);
    recoverCluster();
    assertEveryLogIsWhole();
    assertThat(listCopyCounts().stream().distinct()).contains(3).doesNotContain(1, 2);
  }
}

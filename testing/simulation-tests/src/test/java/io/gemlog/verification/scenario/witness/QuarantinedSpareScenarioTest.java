package io.gemlog.verification.scenario.witness;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.TimedLoadScenario;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member of a loaded cluster fails while the only spare server has quarantined its disk. */
final class QuarantinedSpareScenarioTest extends TimedLoadScenario {
  private final ClusterNode spare = cluster.getServers().getLast();
  private final ClusterNode member = cluster.getServers().getFirst();

  QuarantinedSpareScenarioTest() {
    super(/* serverCount= */ 4, /* shardCount= */ 16, Settings.DEFAULTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskThatHasStalledStoresTheThirdCopy(boolean silent) {
    spare.getDisk().stall(ofSeconds(2));
    runFor(ofSeconds(5));

    assertFailureCostsNoCopy(silent);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowDiskStoresTheThirdCopy(boolean silent) {
    spare.getDisk().setLatency(Delay.ofMicros(40_000, 41_000));
    runFor(ofSeconds(6));

    assertFailureCostsNoCopy(silent);
  }

  private void assertFailureCostsNoCopy(boolean silent) {
    assertThat(wasLogged("Quarantined for")).isTrue();
    simulation.schedule(ofMillis(100), silent ? () -> powerOff(member) : () -> crash(member));

    assertThat(measureAppends(ofSeconds(6)).getMinCopyCount()).isEqualTo(3);
  }
}

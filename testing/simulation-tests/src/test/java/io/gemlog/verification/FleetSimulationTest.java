package io.gemlog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FleetSimulationTest {
  @Test
  void serverExchangesHeartbeatsWithFewPeersAndReceivesOnlyTheChangedShards() {
    FleetSimulation.Result result = new FleetSimulation(36).run();

    // Ten per second and peer. The whole view has about 30 KB.
    assertThat(result.idleHeartbeatsPerSecond()).isBetween(10L, 250L);
    assertThat(result.failoverViewBytes()).isBetween(1L, 5_000L);
    assertThat(result.failoverMillis()).isBetween(1L, 300L);
  }
}

package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.cluster.Topology;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of six servers becomes slow while the first placement waits for the last to start. */
final class SlowFirstPlacementScenarioTest {
  private static final int SERVER_COUNT = 6;
  private static final int SHARD_COUNT = 24;
  private static final int SLOW_ID = 2;

  private final Simulation simulation = new Simulation(Long.getLong("scenario.seed", 1));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Topology(
              SERVER_COUNT,
              /* controllerCount= */ 3,
              SHARD_COUNT,
              Delay.ofMicros(50, 250),
              Delay.ofMicros(100, 1_000),
              /* socketBufferBytes= */ 256 << 10,
              Settings.DEFAULTS,
              Settings.DEFAULTS));

  @BeforeEach
  void delayTheLastServer() {
    cluster.getServer(SERVER_COUNT).setDowntime(ofSeconds(10));
  }

  @Test
  void shardsArePlacedOnceTheLastServerRuns() {
    cluster.start();

    assertThat(cluster.getMonitor().getShards()).hasSize(SHARD_COUNT);
  }

  @Test
  void shardsArePlacedAlthoughAServerIsSlow() {
    SimulatedMachine slow = cluster.getServer(SLOW_ID).getMachine();
    simulation
        .getMachines()
        .forEach(target -> simulation.getNetwork().setExtraDelay(slow, target, ofMillis(200)));

    try {
      cluster.start();
    } catch (AssertionError timeout) {
      verifyAllServersRunAndOneIsSlow(timeout);
    }

    assertThat(cluster.getMonitor().getShards()).hasSize(SHARD_COUNT);
  }

  private void verifyAllServersRunAndOneIsSlow(AssertionError timeout) {
    List<ServerStatus> servers =
        simulation.awaitResult(cluster.getAdmin().getStatus(), ofSeconds(30)).servers();
    if (servers.stream().filter(ServerStatus::live).count() != SERVER_COUNT
        || servers.stream().filter(server -> server.slowCause() != null).count() != 1) {
      throw new IllegalStateException("the start failed with servers=" + servers, timeout);
    }
  }
}

package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.NoisyHost;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.TimedLoadScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every host withholds the CPU for up to 300 ms at a time, as a saturated machine does. */
final class HeartbeatRateScenarioTest extends TimedLoadScenario {
  private long heartbeatCount;

  HeartbeatRateScenarioTest() {
    super(/* serverCount= */ 6, /* shardCount= */ 24, Settings.DEFAULTS);
    network.addObserver((_, _, message) -> heartbeatCount += message instanceof Heartbeat ? 1 : 0);
  }

  @Test
  void saturationAddsFewHeartbeats() {
    long baselineCount = countHeartbeats();
    for (ClusterNode server : cluster.getServers()) {
      new NoisyHost(
          simulation, List.of(server.getMachine()), ofMillis(50), Delay.ofMillis(20, 300));
    }

    assertThat(countHeartbeats()).isLessThan(baselineCount * 5 / 4);
  }

  private long countHeartbeats() {
    heartbeatCount = 0;
    runFor(ofSeconds(5));
    return heartbeatCount;
  }
}

package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.NoisyHost;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.TimedLoadScenario;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Every host withholds the CPU for up to 300 ms at a time, as a saturated machine does. */
final class HeartbeatRateScenarioTest extends TimedLoadScenario {
  HeartbeatRateScenarioTest() {
    super(/* serverCount= */ 6, /* shardCount= */ 24, Settings.DEFAULTS);
  }

  @Test
  void saturationAddsFewHeartbeats() {
    long baselineCount = countMessages(Heartbeat.class);
    startNoise();

    assertThat(countMessages(Heartbeat.class)).isLessThan(baselineCount * 5 / 4);
  }

  @Test
  void saturationReducesTheProbes() {
    long baselineCount = countMessages(LatencyProbe.class);
    startNoise();

    assertThat(countMessages(LatencyProbe.class)).isLessThan(baselineCount * 3 / 4);
  }

  @Test
  void slowLinksCostFewPings() {
    network.setDelay(Delay.ofMillis(5, 15));
    runFor(ofSeconds(2));
    long heartbeatCount = countMessages(Heartbeat.class);

    assertThat(countMessages(Ping.class)).isLessThan(heartbeatCount / 2);
  }

  private void startNoise() {
    for (ClusterNode server : cluster.getServers()) {
      new NoisyHost(
          simulation, List.of(server.getMachine()), ofMillis(50), Delay.ofMillis(20, 300));
    }
  }

  private long countMessages(Class<? extends Message> type) {
    AtomicLong count = new AtomicLong();
    network.addObserver((_, _, message) -> count.addAndGet(type.isInstance(message) ? 1 : 0));
    runFor(ofSeconds(5));
    return count.get();
  }
}

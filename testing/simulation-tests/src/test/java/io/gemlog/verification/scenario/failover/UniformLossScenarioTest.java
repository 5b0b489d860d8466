package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.TimedLoadScenario;
import org.junit.jupiter.api.Test;

/** All links between three busy servers lose packets at the same rate. Times are simulated. */
class UniformLossScenarioTest extends TimedLoadScenario {
  /** Applies to each direction of a link every 100 ms, and to each retransmission. */
  private static final double TIMEOUT_PROBABILITY = 0.1;

  private static final long RETRANSMISSION_TIMEOUT_MILLIS = 200;

  UniformLossScenarioTest() {
    super(/* serverCount= */ 3, /* shardCount= */ 6, Settings.DEFAULTS);
  }

  @Test
  void removesNobodyForASlowNetwork() {
    network.setDatagramFaults(/* newLossProbability= */ 0.05, /* newDuplicationProbability= */ 0);
    for (ClusterNode source : cluster.getServers()) {
      cluster.getServers().stream()
          .filter(target -> !target.equals(source))
          .forEach(target -> stallLinkRepeatedly(source, target));
    }

    for (int second = 0; second < 60; second++) {
      runFor(ofSeconds(1));
      assertThat(awaitResult(cluster.getAdmin().getStatus()).reconfigurations())
          .noneMatch(change -> change.reason().endsWith("has a slow network"));
    }
  }

  /** Models TCP's exponential backoff, which {@code setPacketLoss} lacks, up to three timeouts. */
  private void stallLinkRepeatedly(ClusterNode source, ClusterNode target) {
    long stallMillis = 0;
    for (int attempt = 0;
        attempt < 3 && simulation.getRandom().nextDouble() < TIMEOUT_PROBABILITY;
        attempt++) {
      stallMillis += RETRANSMISSION_TIMEOUT_MILLIS << attempt;
    }
    if (stallMillis > 0) {
      network.stallStreams(source.getMachine(), target.getMachine(), ofMillis(stallMillis));
    }
    simulation.schedule(ofMillis(100), () -> stallLinkRepeatedly(source, target));
  }
}

package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import org.junit.jupiter.api.Test;

/** One of three idle servers loses 5% of its outbound packets. Times are simulated. */
class OutboundLossScenarioTest extends ClusterScenario {
  private final ClusterNode lossy = cluster.getServer(1);
  private final ClusterNode observer = cluster.getServer(2);

  OutboundLossScenarioTest() {
    super(/* serverCount= */ 3, /* shardCount= */ 6, Settings.DEFAULTS, Settings.DEFAULTS);
    runFor(ofSeconds(15));
    startPacketLoss(cluster.getServer(3));
    runFor(ofSeconds(2));
    startPacketLoss(observer);
    runFor(ofSeconds(5));
  }

  @Test
  void removesServerWhoseLinksFailInTurn() {
    assertLossyServerIsRemoved();
  }

  @Test
  void removesServerAfterAGapInItsHeartbeats() {
    var heartbeats = messages.select(Heartbeat.class).from(lossy).to(observer).drop();
    runFor(ofMillis(200));
    heartbeats.stopDropping();

    assertLossyServerIsRemoved();
  }

  /** Loses 5% of the heartbeats to {@code target}, and retransmits 2% of the frames. */
  private void startPacketLoss(ClusterNode target) {
    network.setPacketLoss(lossy.getMachine(), target.getMachine(), 0.02);
    messages
        .select(Heartbeat.class)
        .from(lossy)
        .to(target)
        .where(_ -> simulation.getRandom().nextDouble() < 0.03)
        .drop();
  }

  private void assertLossyServerIsRemoved() {
    runFor(ofSeconds(15));

    assertThat(cluster.getMonitor().getShards())
        .allMatch(shard -> shard.findMember(lossy.getId()) == null);
  }
}

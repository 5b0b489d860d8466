package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.simulation.Delay;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** A server that may itself be at fault removes no member for a silence of under a second. */
final class SelfSuspicionScenarioTest extends ShardScenario {
  private final ClusterNode spare = listSpareServers().getFirst();

  SelfSuspicionScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS);
  }

  @Test
  void serverThatJustFoundMostPeersLateRemovesNobody() {
    selectProposals(backup1).drop();
    selectProposals(backup2).drop();
    var proposals = selectProposals(primary);
    messages.select(Heartbeat.class).to(primary).from(backup2).drop();
    var heartbeats = messages.select(Heartbeat.class).to(primary).drop();
    runFor(ofMillis(250));
    heartbeats.stopDropping();

    runFor(ofMillis(350));

    assertThat(proposals.getSent()).isEmpty();
  }

  @Test
  void serverThatItsPeersFindLateRemovesNobody() {
    var proposals = selectProposals(primary);
    primary.getDisk().setLatency(Delay.ofMillis(200, 201));
    append("b");
    runFor(ofMillis(1_500));

    powerOff(backup2);
    runFor(ofMillis(700));

    assertThat(proposals.getSent()).isEmpty();
  }

  @Test
  void slowPeerIsNoEvidenceAgainstTheServerItself() {
    listOtherServers(spare)
        .forEach(
            other -> network.setExtraDelay(spare.getMachine(), other.getMachine(), ofMillis(60)));
    runFor(ofSeconds(5));

    powerOff(backup2);
    runFor(ofMillis(700));

    assertThat(getMembers()).containsExactly(primary, backup1);
  }
}

package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.replication.ReplicationSettings;
import org.junit.jupiter.api.Test;

/** No epoch boundary makes three healthy members wait for the controllers. */
final class BoundaryOutageScenarioTest extends ShardScenario {
  BoundaryOutageScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS.with(ReplicationSettings.HANDOFF_DELAY, "1s"));
  }

  @Test
  void handoffDuringAMoveNeedsOneDecision() {
    messages.select(FetchSnapshot.class).drop();
    messages.select(RequestStream.class).drop();
    messages
        .select(Propose.class)
        .where(propose -> propose.proposer().serverId() != primary.getId())
        .drop();
    awaitResult(cluster.getAdmin().drain(backup2.getId()));
    waitUntil(() -> !getConfiguration().getLearners().isEmpty());

    awaitResult(cluster.getAdmin().drain(primary.getId()));
    waitUntil(() -> !getMembers().getFirst().equals(primary));

    assertThat(getConfiguration().getLearners()).isNotEmpty();
    assertThat(append("b").copyCount()).isEqualTo(3);
  }

  @Test
  void backupLimitsNoAcknowledgmentUntilTheControllersDecide() {
    var limitingProposals =
        messages
            .select(Propose.class)
            .where(propose -> propose.proposals().getFirst().recovery() != null);
    cluster.getControllers().forEach(this::powerOff);

    primary.setDowntime(ofSeconds(60));
    primary.getMachine().crash();
    runFor(ofMillis(500));

    assertThat(limitingProposals.getSent()).isEmpty();
  }
}

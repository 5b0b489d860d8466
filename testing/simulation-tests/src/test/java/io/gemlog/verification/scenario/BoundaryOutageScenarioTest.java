package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "a former witness is a holder until the move ends, so writes wait for the boundary",
      withExceptions = AssertionError.class)
  void handoffDuringAMoveNeedsOneDecisionAfterAMemberRestarted() {
    ClusterNode learner = listSpareServers().getFirst();
    messages.select(RequestStream.class).from(learner).drop();
    awaitResult(cluster.getAdmin().drain(backup2.getId()));
    waitUntil(() -> !getConfiguration().getLearners().isEmpty());
    powerOff(backup1);
    waitUntil(() -> getConfiguration().hasCopyOn(learner.getId()));
    restart(backup1);
    waitUntil(() -> getMembers().size() == 3);
    messages
        .select(Propose.class)
        .where(propose -> propose.proposer().serverId() != primary.getId())
        .drop();
    awaitResult(cluster.getAdmin().drain(primary.getId()));
    waitUntil(() -> !getMembers().getFirst().equals(primary));

    var append = client.append(LOG, encode("b"));
    runFor(ofSeconds(5));

    assertThat(append).isCompleted();
  }

  @Test
  void backupLimitsNoAcknowledgmentUntilTheControllersDecide() {
    var limitingProposals = selectLimitingProposals();
    cluster.getControllers().forEach(this::powerOff);

    primary.setDowntime(ofSeconds(60));
    primary.getMachine().crash();
    runFor(ofMillis(500));

    assertThat(limitingProposals.getSent()).isEmpty();
  }

  @Test
  void refusedPrimaryServesIfTheControllersFailedBefore() {
    cluster.getControllers().forEach(this::powerOff);
    refuseConnectionsToPrimary();
    runFor(ofMillis(500));
    network.healAllLinks();

    assertThat(append("b").copyCount()).isEqualTo(3);
  }

  @Test
  @ExpectedToFail(
      value = "a backup acknowledges nothing above the tail in its undecided takeover",
      withExceptions = CompletionException.class)
  void refusedPrimaryServesIfTheControllersFailAfterTheBarrier() {
    var limitingProposals = selectLimitingProposals().drop();
    // The primary may reconnect before the barrier is decided.
    for (int attempt = 0; attempt < 20 && !limitingProposals.wasSent(); attempt++) {
      refuseConnectionsToPrimary();
      simulation.tryRunUntil(limitingProposals::wasSent, ofSeconds(1));
    }
    assertThat(limitingProposals.wasSent()).isTrue();
    cluster.getControllers().forEach(this::powerOff);
    network.healAllLinks();

    assertThat(append("b").copyCount()).isEqualTo(3);
  }

  private MessageScript.Selection<Propose> selectLimitingProposals() {
    return messages
        .select(Propose.class)
        .where(propose -> propose.proposals().getFirst().recovery() != null);
  }

  private void refuseConnectionsToPrimary() {
    for (ClusterNode server : listOtherServers(primary)) {
      network.refuseConnections(server.getMachine(), primary.getMachine());
      network.resetConnections(server.getMachine(), primary.getMachine());
    }
  }
}

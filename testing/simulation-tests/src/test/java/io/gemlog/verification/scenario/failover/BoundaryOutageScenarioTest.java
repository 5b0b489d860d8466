package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the primary needs one decision, so no boundary makes a shard wait for another. */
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorServesIfTheControllersFailAfterTheTakeover(boolean primaryIsSilent) {
    long version = getConfiguration().version();
    dropBoundaries();
    messages
        .select(Propose.class)
        .where(
            propose ->
                propose.proposals().stream().anyMatch(each -> each.expectedVersion() > version))
        .drop();
    if (primaryIsSilent) {
      powerOff(primary);
    } else {
      primary.setDowntime(ofSeconds(60));
      primary.getMachine().crash();
    }
    waitUntil(() -> !getMembers().contains(primary));
    runFor(ofMillis(100));
    cluster.getControllers().forEach(this::powerOff);

    assertThat(append("b").copyCount()).isEqualTo(3);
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
  void refusedPrimaryServesIfTheControllersFailBeforeTheyDecideATakeover() {
    var takeovers =
        messages
            .select(Propose.class)
            .where(propose -> propose.proposer().serverId() != primary.getId())
            .drop();
    // The primary may reconnect before a backup notices the refusal.
    for (int attempt = 0; attempt < 20 && !takeovers.wasSent(); attempt++) {
      refuseConnectionsToPrimary();
      simulation.tryRunUntil(takeovers::wasSent, ofSeconds(1));
    }
    assertThat(takeovers.wasSent()).isTrue();
    cluster.getControllers().forEach(this::powerOff);
    network.healAllLinks();

    assertThat(append("b").copyCount()).isEqualTo(3);
  }

  private void refuseConnectionsToPrimary() {
    for (ClusterNode server : listOtherServers(primary)) {
      network.refuseConnections(server.getMachine(), primary.getMachine());
      network.resetConnections(server.getMachine(), primary.getMachine());
    }
  }
}

package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.server.DataServer;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A server is not ready while it cannot reach its shards, and stays ready when others fail. */
final class ReadinessScenarioTest extends ShardScenario {
  private final ClusterNode spare = listSpareServers().getFirst();

  ReadinessScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS);
    // In its first minute, a witness is unready while a running learner has not joined.
    runFor(ofSeconds(60));
    assertThat(listReadyServers()).isEqualTo(cluster.getServers());
  }

  @Test
  void serverWithoutPeersIsNotReadyEvenAfterItsReplicaHasMoved() {
    cutLinks(primary, listOtherServers(primary));

    runFor(ofSeconds(6));
    assertThat(listReadyServers()).isEqualTo(listOtherServers(primary));

    waitUntil(() -> !getConfiguration().involvesServer(primary.getId()));
    runFor(ofSeconds(10));
    assertThat(listReadyServers()).isEqualTo(listOtherServers(primary));

    network.healAllLinks();
    runFor(ofSeconds(2));
    assertThat(listReadyServers()).isEqualTo(cluster.getServers());
  }

  @Test
  void noServerIsReadyWhenAllConnectionsFail() {
    for (ClusterNode server : cluster.getServers()) {
      cutLinks(server, listOtherServers(server));
      cutLinks(server, cluster.getControllers());
    }

    runFor(ofSeconds(6));

    assertThat(listReadyServers()).isEmpty();
  }

  @Test
  void serverThatStartsWithoutPeersIsNeverReady() {
    removeBackup2();
    cutLinks(backup2, listOtherServers(backup2));
    restart(backup2);

    assertReadyServersRemain(listOtherServers(backup2));
  }

  @Test
  void serverThatStartsWithoutTheOtherMembersIsNeverReady() {
    removeBackup2();
    cutLinks(backup2, List.of(primary, backup1));
    restart(backup2);

    assertReadyServersRemain(listOtherServers(backup2));
  }

  @Test
  void serversStayReadyWithoutHeartbeats() {
    messages.select(Heartbeat.class).drop();

    assertReadyServersRemain(cluster.getServers());
  }

  @Test
  void witnessDoesNotWaitForAServerThatStaysDown() {
    powerOff(primary, backup1, backup2, spare);
    restart(primary, backup1, spare);
    runFor(ofSeconds(10));

    assertReadyServersRemain(listOtherServers(backup2));
  }

  @Test
  void witnessStaysReadyWhileTheLastServerCatchesUp() {
    limitColdRecoveryWait();
    powerOff(primary, backup1, backup2, spare);
    restart(primary, backup1, spare);
    runFor(ofSeconds(10));
    assertReadyServersRemain(listOtherServers(backup2));
    cluster.getServers().forEach(server -> selectProposals(server).drop());
    restart(backup2);
    runFor(ofSeconds(5));

    assertReadyServersRemain(listOtherServers(backup2));
  }

  @Test
  void lastServerStaysReady() {
    powerOff(primary, backup2, spare);

    assertReadyServersRemain(List.of(backup1));
  }

  @Test
  void firstServerOfAStoppedClusterStaysReady() {
    powerOff(primary, backup1, backup2, spare);
    restart(backup1);
    runFor(ofSeconds(10));

    assertReadyServersRemain(List.of(backup1));
  }

  @Test
  void firstServerOfAStoppedClusterIsUnreadyWhileTheSecondMustNotStop() {
    powerOff(backup1, backup2, spare);
    waitForMembers(primary);
    append("b");
    runFor(ofSeconds(2));
    powerOff(primary);
    restart(backup1);
    runFor(ofSeconds(10));
    assertThat(listReadyServers()).containsExactly(backup1);

    var pages = messages.select(ChangesResult.class).drop();
    restart(primary);
    append("c");
    assertThat(listReadyServers()).containsExactly(primary);
    powerOff(primary);
    assertUnavailable();

    pages.stopDropping();
    restart(primary);
    waitForMembers(primary, backup1);
    runFor(ofSeconds(1));
    assertThat(listReadyServers()).containsExactlyInAnyOrder(primary, backup1);
    powerOff(primary);
    assertEntries("a", "b", "c");
  }

  @Test
  void serversStayReadyWithoutControllers() {
    cluster.getControllers().forEach(this::powerOff);

    assertReadyServersRemain(cluster.getServers());
  }

  private void assertReadyServersRemain(List<ClusterNode> expected) {
    for (int step = 0; step < 200; step++) {
      runFor(ofMillis(100));
      assertThat(listReadyServers()).as("step=%d", step).isEqualTo(expected);
    }
  }

  private List<ClusterNode> listReadyServers() {
    return cluster.getServers().stream()
        .filter(
            node -> node.getMachine().findNode() instanceof DataServer server && server.isReady())
        .toList();
  }
}

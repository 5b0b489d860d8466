package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One of three servers loses its peers but not the controllers, and {@code backup2} fails. The
 * remaining two both propose to continue alone.
 */
final class IsolatedServerScenarioTest extends ShardScenario {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void serverWithoutTcpIsRemovedAfterACrash(int memberIndex) {
    ClusterNode healthy = getMembers().get(1 - memberIndex);
    ClusterNode isolated = getMembers().get(memberIndex);
    crashBackup2();
    runFor(ofSeconds(1));
    stallPeerStreams(isolated);

    assertSoleMember(healthy);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void serverWithoutTcpIsRemovedAfterALaterPowerLoss(int memberIndex) {
    ClusterNode healthy = getMembers().get(1 - memberIndex);
    stallPeerStreams(getMembers().get(memberIndex));
    runFor(ofMillis(500));
    powerOff(backup2);

    assertSoleMember(healthy);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void serverWithoutHeartbeatsIsRemovedAfterACrash(int memberIndex) {
    ClusterNode healthy = getMembers().get(1 - memberIndex);
    ClusterNode isolated = getMembers().get(memberIndex);
    cutLinks(isolated, listOtherServers(isolated));
    crashBackup2();

    assertSoleMember(healthy);
  }

  /**
   * The leader rejects such a proposal only when a repetition arrives, and appends wait for that.
   */
  @Test
  void proposalToContinueAloneIsRepeatedWithoutALongBackoff() {
    var proposals =
        messages
            .select(Propose.class)
            .from(primary)
            .where(
                propose ->
                    propose.proposals().stream()
                        .anyMatch(
                            proposal -> proposal.getCopySet().size() == 1 && !proposal.isDryRun()))
            .drop();
    crash(backup1, backup2);
    waitUntil(proposals::wasSent);

    for (int intervalCount = 0; intervalCount < 8; intervalCount++) {
      int sentCount = proposals.getSent().size();
      runFor(ofMillis(500));
      assertThat(proposals.getSent()).hasSizeGreaterThan(sentCount);
    }
  }

  private void crashBackup2() {
    backup2.setDowntime(ofHours(1));
    backup2.getMachine().crash();
  }

  private void stallPeerStreams(ClusterNode server) {
    for (ClusterNode other : listOtherServers(server)) {
      network.stallStreams(server.getMachine(), other.getMachine(), ofHours(1));
      network.stallStreams(other.getMachine(), server.getMachine(), ofHours(1));
    }
  }

  private void assertSoleMember(ClusterNode expected) {
    runFor(ofSeconds(10));
    assertThat(getMembers()).containsExactly(expected);
    assertThat(append("b").lastEntryNumber()).isEqualTo(2);
  }
}

package io.gemlog.verification.scenario.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.RecordsResult;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A witness has the only copy of an entry, and its connections keep failing. */
final class UnreachableSegmentScenarioTest extends ShardScenario {
  UnreachableSegmentScenarioTest() {
    super(5, SERVER_SETTINGS);
  }

  @Test
  void recoveryWaitsForAnIntactSegment() {
    powerOff(backup1, backup2);
    waitUntil(() -> getMembers().size() == 1 && getConfiguration().getCopyCount() == 3);
    runFor(ofSeconds(1));
    List<ClusterNode> witnesses =
        cluster.getServers().stream()
            .filter(server -> getConfiguration().findWitness(server.getId()) != null)
            .toList();
    ClusterNode witness = witnesses.getFirst();
    appendAndRollBack("b", primary);
    powerOff(witness);
    wipe(witnesses.getLast());

    var pages = messages.select(RecordsResult.class).drop();
    restart(cluster.getServers().toArray(ClusterNode[]::new));
    for (int resetCount = 0; resetCount < 300; resetCount++) {
      runFor(ofMillis(500));
      for (ClusterNode server : listOtherServers(witness)) {
        network.resetConnections(server.getMachine(), witness.getMachine());
      }
    }
    assertThat(pages.getSent()).hasSizeGreaterThanOrEqualTo(100);
    recoverCluster();

    assertEntries("a", "b");
  }
}

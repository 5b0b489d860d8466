package io.gemlog.verification.scenario.rollback;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.server.DataServer;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All disks but that of a new member return to a snapshot from before it joined. */
final class RollbackOfAMoveScenarioTest extends DiskExchangeScenario {
  RollbackOfAMoveScenarioTest() {
    super(/* serverCount= */ 4);
  }

  @Test
  void formerMemberWithCommitsBeyondTheRecoveryStaysOut() {
    ClusterNode spare = listSpareServers().getFirst();
    List<ClusterNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(spare)).toList();
    var oldDisks = others.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    awaitResult(cluster.getAdmin().decommission(backup2.getId()));
    append("old");
    runFor(ofSeconds(2));
    powerOff(spare);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(others, oldDisks);
    client = createCaller(cluster.getServerAddresses()).client();
    append("new");
    for (int count = 0; count < 20; count++) {
      awaitResult(client.append("other", encode("x")));
      awaitResult(cluster.getAdmin().undrain(backup2.getId()));
      awaitResult(cluster.getAdmin().drain(backup2.getId()));
    }

    spare.endSupervision();
    var process = spare.getMachine().startNode(DataServer::start, spare.getSettings());
    runFor(ofSeconds(20));

    assertThat(awaitResult(cluster.getAdmin().getView()).getShard(0).findMember(spare.getId()))
        .isNull();
    assertThat(process.getFailure()).hasMessageContaining("rolled back");
    assertThat(readDisk(spare)).containsExactly("a", "old");
    assertEntries("a", "new");
  }
}

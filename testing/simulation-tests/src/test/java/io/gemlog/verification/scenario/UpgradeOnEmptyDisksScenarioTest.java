package io.gemlog.verification.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers start without their disks at feature level 1, and get them back at level 2. */
final class UpgradeOnEmptyDisksScenarioTest extends DiskExchangeScenario {
  @Override
  void prepareMachines() {
    cluster.getNodes().forEach(node -> node.getMachine().setMaxProtocolVersion(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void serviceResumesWhenTheIntactDisksReturn(int emptyStartCount) {
    List<ClusterNode> servers = cluster.getServers();
    var intactDisks = restartOnEmptyDisks(servers);
    for (int count = 1; count < emptyStartCount; count++) {
      restartOnEmptyDisks(servers);
    }
    stopAndCopyDisks(cluster.getNodes());
    cluster.getNodes().forEach(node -> node.getMachine().setMaxProtocolVersion(2));
    startNodes(cluster.getNodes());
    assertThat(awaitResult(cluster.getAdmin().getView()).getFeatureLevel()).isEqualTo(2);
    assertUnavailable();

    restartOnDisks(servers, intactDisks);

    append("b");
    assertEveryReplicaHolds("a", "b");
  }
}

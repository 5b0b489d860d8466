package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only a spare server has seen the last decision, and it is cut off during a forced recovery. */
final class UnawaitedServerScenarioTest extends ShardScenario {
  private final ClusterNode spare = listSpareServers().getFirst();

  UnawaitedServerScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS);
  }

  @BeforeEach
  void forceRecoveryWithoutTheSpare() {
    ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);
    List<ClusterNode> members = getMembers();
    members.forEach(member -> messages.select(ViewUpdate.class).to(member).drop());
    awaitResult(cluster.getAdmin().drain(backup2.getId()));
    waitUntil(() -> getConfiguration().targets().contains(spare.getId()));
    runFor(ofSeconds(1));
    wipe(controllers);
    cutLinks(spare, cluster.getNodes().stream().filter(node -> !node.equals(spare)).toList());
    network.removeObserver(cluster.getMonitor());
    messages.stopDropping();
    restart(controllers);
    awaitResult(cluster.getAdmin().forceRecovery());
  }

  @Test
  void spareKeepsRunningWhenItReconnects() {
    var process = spare.getMachine().getProcess();
    spare.endSupervision();

    network.healAllLinks();
    runFor(ofSeconds(10));

    assertThat(process.getFailure()).isNull();
    powerOff(backup2);
    assertThat(append("b").copyCount()).isEqualTo(3);
  }
}

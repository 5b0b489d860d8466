package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.verification.cluster.ClusterNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A drain at feature level 1 has one spare server with room for the shard, and one without. */
final class Level1LowDiskScenarioTest extends ShardScenario {
  Level1LowDiskScenarioTest() {
    super(/* serverCount= */ 5, FullDiskScenarioTest.SETTINGS);
  }

  @Override
  void prepareMachines() {
    cluster.getNodes().forEach(node -> node.getMachine().setMaxProtocolVersion(1));
  }

  @Test
  @ExpectedToFail(
      value = "a report of version 1 omits the disk space",
      withExceptions = AssertionError.class)
  void drainEnds() {
    assertDrainEnds();
  }

  @Test
  void drainEndsOnceTheControllersAndTheLowServerAreUpgraded() {
    List<ClusterNode> upgraded = new ArrayList<>(cluster.getControllers());
    upgraded.add(listSpareServers().getFirst());
    for (ClusterNode node : upgraded) {
      powerOff(node);
      node.getMachine().setMaxProtocolVersion(2);
      restart(node);
    }
    runFor(ofSeconds(10));

    assertDrainEnds();

    assertThat(awaitResult(cluster.getAdmin().getView()).getFeatureLevel()).isEqualTo(1);
  }

  private void assertDrainEnds() {
    for (int count = 0; count < 400; count++) {
      awaitResult(client.append(LOG, Incompressible.createBytes(count, 10_000)));
    }
    ClusterNode small = listSpareServers().getFirst();
    small.getDisk().setCapacityBytes(4 << 20);
    runFor(ofSeconds(2));

    awaitResult(cluster.getAdmin().drain(backup2.getId()));
    runFor(ofSeconds(150));

    assertThat(getMembers()).doesNotContain(backup2);
  }
}

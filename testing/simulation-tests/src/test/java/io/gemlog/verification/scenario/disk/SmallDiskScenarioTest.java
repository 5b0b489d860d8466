package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** A drain has tried to move a shard of 4 MB to the only spare server, whose disk is too small. */
final class SmallDiskScenarioTest extends ShardScenario {
  private final ClusterNode spare = listSpareServers().getFirst();

  SmallDiskScenarioTest() {
    super(/* serverCount= */ 4, FullDiskScenarioTest.SETTINGS);
    spare.getDisk().setCapacityBytes(4 << 20);
    for (int count = 0; count < 400; count++) {
      awaitResult(client.append(LOG, Incompressible.createBytes(count, 10_000)));
    }
    runFor(ofSeconds(2));
    awaitResult(cluster.getAdmin().drain(backup2.getId()));
    waitUntil(this::isTarget);
    waitUntil(() -> !isTarget());
  }

  @Test
  void moveIsRepeatedOnlyWhenTheDiskHasGrown() {
    long version = getConfiguration().version();
    runFor(ofSeconds(150));
    assertThat(getConfiguration().version()).isEqualTo(version);

    spare.getDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);

    waitForMembers(primary, backup1, spare);
  }

  private boolean isTarget() {
    return getConfiguration().targets().contains(spare.getId());
  }
}

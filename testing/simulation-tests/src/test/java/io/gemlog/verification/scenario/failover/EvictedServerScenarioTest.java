package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.controller.ControllerSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import org.junit.jupiter.api.Test;

/** One of many servers is cut off from its peers, but not from the controllers. */
final class EvictedServerScenarioTest extends ClusterScenario {
  private final ClusterNode isolated = cluster.getServer(1);

  EvictedServerScenarioTest() {
    super(
        /* serverCount= */ 8,
        /* shardCount= */ 32,
        SERVER_SETTINGS,
        Settings.DEFAULTS.with(ControllerSettings.REPAIR_DELAY, "5s"));
    cutLinks(
        isolated, cluster.getServers().stream().filter(other -> !other.equals(isolated)).toList());
    waitUntil(() -> !isTarget());
  }

  @Test
  void getsNoReplicaWhileItIsUnreachable() {
    for (int step = 0; step < 200; step++) {
      runFor(ofMillis(100));
      assertThat(isTarget()).isFalse();
    }
  }

  @Test
  void getsReplicasOnceItIsReachable() {
    runFor(ofSeconds(20));

    network.healAllLinks();

    waitUntil(
        () ->
            cluster.getMonitor().getShards().stream()
                .anyMatch(shard -> shard.findMember(isolated.getId()) != null));
  }

  private boolean isTarget() {
    return cluster.getMonitor().getShards().stream()
        .anyMatch(shard -> shard.targets().contains(isolated.getId()));
  }
}

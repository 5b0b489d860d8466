package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** Work for each shard must run on the leader's worker, which has only a copy of the state. */
final class StatusScanScenarioTest extends ShardScenario {
  @Test
  void blockedShardsComeFromTheWorkersCopy() {
    powerOff(primary, backup1, backup2);
    runFor(ofSeconds(5));
    cluster
        .getControllers()
        .forEach(node -> node.getDisk().stallWorker("placement", ofMillis(900)));
    var pendingStatus = cluster.getAdmin().getStatus();
    runFor(ofMillis(50));

    restart(primary, backup1, backup2);
    var status = awaitResult(pendingStatus);

    assertThat(awaitResult(cluster.getAdmin().getStatus()).blockedShards()).isEmpty();
    assertThat(status.servingShardCount()).isZero();
    assertThat(status.blockedShards()).hasSize(1);
  }
}

package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A power cut has cost a disk, and the operator has reopened only one of its two shards. */
final class EarlierLostViewScenarioTest extends ClusterScenario {
  EarlierLostViewScenarioTest() {
    super(/* serverCount= */ 3, /* shardCount= */ 2, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Test
  void nextPowerCutBlocksOnlyTheOtherShard() {
    runFor(ofSeconds(2));
    cluster.getNodes().forEach(this::powerOff);
    wipe(cluster.getServer(1));
    restartNodes();
    assertThat(listBlockedShards()).containsExactly(0, 1);
    awaitResult(cluster.getAdmin().reopen(0));
    runFor(ofSeconds(10));

    cluster.getNodes().forEach(this::powerOff);
    restartNodes();

    assertThat(listBlockedShards()).containsExactly(1);
    awaitResult(cluster.getAdmin().reopen(1));
    recoverCluster();
  }

  private void restartNodes() {
    cluster.getNodes().forEach(this::restart);
    runFor(ofSeconds(15));
  }

  private List<Integer> listBlockedShards() {
    return awaitResult(cluster.getAdmin().getStatus()).blockedShards().stream()
        .map(BlockedShard::shard)
        .toList();
  }
}

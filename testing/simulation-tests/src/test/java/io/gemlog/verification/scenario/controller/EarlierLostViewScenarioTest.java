package io.gemlog.verification.scenario.controller;

import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.OpenBugError;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A power cut has cost a disk, and the operator has reopened only one of its two shards. */
final class EarlierLostViewScenarioTest extends ClusterScenario {
  EarlierLostViewScenarioTest() {
    super(/* serverCount= */ 3, /* shardCount= */ 2, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Test
  void nextPowerCutBlocksOnlyTheOtherShard() {
    loseDiskInPowerCut();
    awaitResult(cluster.getAdmin().reopen(0));
    runFor(ofSeconds(10));

    cluster.getNodes().forEach(this::powerOff);
    restartNodes();

    assertThat(listBlockedShards()).containsExactly(1);
    awaitResult(cluster.getAdmin().reopen(1));
    recoverCluster();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackOfTheControllersBlocksOnlyTheOtherShard(boolean logHasReopening) {
    loseDiskInPowerCut();
    List<Snapshot> oldDisks = copyControllerDisks();
    awaitResult(cluster.getAdmin().reopen(0));
    runFor(ofSeconds(10));
    if (logHasReopening) {
      oldDisks = copyControllerDisks();
      crash(cluster.getServer(2));
      restartNodes();
    }

    powerOffAndRollBack(oldDisks);
    restartNodes();
    awaitResult(cluster.getAdmin().forceRecovery());
    runFor(ofSeconds(15));

    assertThat(listBlockedShards()).containsExactly(1);
    awaitResult(cluster.getAdmin().reopen(1));
    runFor(ofSeconds(10));
    assertThat(listBlockedShards()).isEmpty();
  }

  /**
   * The server may have continued the reopened shard alone on the disk that it loses last. With
   * {@code replacesSecondDisk}, that is its third, and both histories distrust the second.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondLostDiskBlocksTheReopenedShardAgain(boolean replacesSecondDisk) {
    loseDiskInPowerCut();
    List<Snapshot> oldDisks = copyControllerDisks();
    awaitResult(cluster.getAdmin().reopen(0));
    runFor(ofSeconds(10));
    if (replacesSecondDisk) {
      wipe(cluster.getServer(1));
      restartNodes();
    }

    powerOffAndRollBack(oldDisks);
    wipe(cluster.getServer(1));
    cluster.getControllers().forEach(this::restart);
    restart(cluster.getServer(1));
    runFor(ofSeconds(10));
    cluster.getServer(1).markDeclaredLost();
    restartNodes();
    awaitResult(cluster.getAdmin().forceRecovery());
    runFor(ofSeconds(30));

    assertThat(listBlockedShards()).containsExactly(0, 1);
  }

  /** The controllers pass the index of the servers' views, so no forced recovery follows. */
  @Test
  @ExpectedToFail(
      value = "the controllers fence the reopened configuration for the same lost view",
      withExceptions = OpenBugError.class)
  void rollbackWithoutAForcedRecoveryBlocksOnlyTheOtherShard() {
    loseDiskInPowerCut();
    List<Snapshot> oldDisks = copyControllerDisks();
    awaitResult(cluster.getAdmin().reopen(0));
    runFor(ofSeconds(10));
    assertThat(listBlockedShards()).containsExactly(1);
    powerOffAndRollBack(oldDisks);
    cluster.getControllers().forEach(this::restart);
    cluster.addServer();
    for (int count = 0; count < 10; count++) {
      runFor(ofSeconds(3));
      crash(cluster.getServers().getLast());
      restart(cluster.getServers().getLast());
    }

    restartNodes();

    List<BlockedShard> blocked = awaitResult(cluster.getAdmin().getStatus()).blockedShards();
    assertThat(blocked)
        .allMatch(shard -> shard.command().equals("gemlog admin reopen " + shard.shard()))
        .anyMatch(shard -> shard.shard() == 1);
    checkOpenBug(() -> assertThat(blocked).extracting(BlockedShard::shard).containsExactly(1));
  }

  private void powerOffAndRollBack(List<Snapshot> controllerDisks) {
    cluster.getNodes().forEach(this::powerOff);
    network.removeObserver(cluster.getMonitor());
    for (int index = 0; index < controllerDisks.size(); index++) {
      cluster.getControllers().get(index).getDisk().restoreSnapshot(controllerDisks.get(index));
    }
  }

  private List<Snapshot> copyControllerDisks() {
    return cluster.getControllers().stream().map(node -> node.getDisk().takeSnapshot()).toList();
  }

  private void loseDiskInPowerCut() {
    runFor(ofSeconds(2));
    cluster.getNodes().forEach(this::powerOff);
    wipe(cluster.getServer(1));
    restartNodes();
    assertThat(listBlockedShards()).containsExactly(0, 1);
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

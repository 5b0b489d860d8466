package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.control.ViewStore;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A shard moves at feature level 1 without one controller. The other controllers are then lost, and
 * the remaining nodes are upgraded during the outage, so no server has a stored view.
 */
final class Level1DiskScenarioTest extends ShardScenario {
  private final List<ClusterNode> holders = listSpareServers();

  Level1DiskScenarioTest() {
    super(/* serverCount= */ 6, SERVER_SETTINGS.with(ReplicationSettings.HANDOFF_DELAY, "1s"));
  }

  private void moveShardAndLoseControllers(ClusterNode... stoppedMembers) {
    ClusterNode staleController = cluster.getControllers().getLast();
    powerOff(staleController);
    holders.forEach(this::restart);
    runFor(ofSeconds(5));
    for (ClusterNode member : stoppedMembers) {
      member.setDowntime(Duration.ofDays(1));
      member.getMachine().stopNode();
    }
    List.of(primary, backup1, backup2)
        .forEach(member -> awaitResult(cluster.getAdmin().drain(member.getId())));
    waitUntil(
        () ->
            awaitResult(cluster.getAdmin().getView()).getShard(0).members().stream()
                .allMatch(member -> holders.contains(cluster.getServer(member.serverId()))));
    append("b");
    runFor(ofSeconds(5));
    upgradeDuringAnOutage();
    restart(staleController);
  }

  /** Powers every node off, and starts the servers with disks that have no view. */
  private void upgradeDuringAnOutage() {
    Snapshot withoutView = cluster.getControllers().getLast().getDisk().takeSnapshot();
    for (ClusterNode node : cluster.getNodes()) {
      powerOff(node);
      node.getMachine().setMaxProtocolVersion(2);
      Snapshot disk = node.getDisk().takeSnapshot();
      node.getDisk().restoreSnapshot(disk.withFileFrom(withoutView, ViewStore.FILE_NAME));
    }
    cluster.getServers().forEach(this::restart);
  }

  private void forceRecovery() {
    awaitResult(cluster.getAdmin().forceRecovery(List.of(), cluster.getServers().size()));
    runFor(ofSeconds(10));
  }

  @Override
  void prepareMachines() {
    cluster.getNodes().forEach(node -> node.getMachine().setMaxProtocolVersion(1));
  }

  @Test
  void forcedRecoveryBlocksTheMovedShardAndDeletesNothing() {
    moveShardAndLoseControllers();
    forceRecovery();

    assertUnavailable();
    assertThat(waitForBlockedShard().command()).contains("salvage");
    assertThat(holders).allSatisfy(holder -> assertThat(readDisk(holder)).contains("a", "b"));
  }

  @Test
  void outdatedReplicaOfAFormerMemberDoesNotReopenTheShard() {
    moveShardAndLoseControllers(backup2);
    forceRecovery();

    assertThat(getBlockedShards()).hasSize(1);
    salvageAsAdvised();
    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a", "b");
  }

  private void recreateClusterWithoutHolders() {
    network.removeObserver(cluster.getMonitor());
    cluster.getNodes().forEach(this::wipe);
    cluster.getNodes().stream().filter(node -> !holders.contains(node)).forEach(this::restart);
    awaitResult(cluster.getAdmin().bootstrap(1, 3));
    client = createCaller(cluster.getServerAddresses()).client();
    append("a");
    runFor(ofSeconds(1));
  }

  @Test
  void forcedRecoveryWaitsForStoppedServersThatTheLogNeverSaw() {
    recreateClusterWithoutHolders();
    moveShardAndLoseControllers(backup2);
    holders.forEach(this::powerOff);

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().forceRecovery()))
        .hasMessageContaining("--servers");
    assertThatThrownBy(this::forceRecovery).hasMessageContaining("3 of --servers=6");
  }

  @Test
  void droppedReplicaShowsAMoveToServersThatAreGone() {
    recreateClusterWithoutHolders();
    moveShardAndLoseControllers(backup2);
    holders.forEach(this::wipe);

    awaitResult(cluster.getAdmin().forceRecovery(List.of(), /* serverCount= */ 3));
    runFor(ofSeconds(10));

    assertUnavailable();
    assertThat(waitForBlockedShard().command()).contains("salvage");
  }

  @Test
  void droppedReplicaShowsAMoveToServersThatAreDeclaredLost() {
    moveShardAndLoseControllers(backup2);
    holders.forEach(this::wipe);
    List<Integer> lostIds = holders.stream().map(ClusterNode::getId).toList();

    awaitResult(cluster.getAdmin().forceRecovery(lostIds, /* serverCount= */ 3));
    runFor(ofSeconds(10));

    assertUnavailable();
    assertThat(waitForBlockedShard().command()).contains("salvage");
  }

  @Test
  void diskThatWasReplacedAfterTheLogEndsJoins() {
    ClusterNode staleController = cluster.getControllers().getLast();
    powerOff(staleController);
    wipe(backup1);
    restart(backup1);
    runFor(ofSeconds(10));
    holders.forEach(this::powerOff);
    powerOff(primary, backup2);
    append("b");
    upgradeDuringAnOutage();
    restart(staleController);

    forceRecovery();

    salvageAsAdvised();
    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a", "b");
  }

  @Test
  void shardReopensIfOneBackupMovedAndItsSuccessorLacksOnlyAnUncommittedRecord() {
    ClusterNode staleController = cluster.getControllers().getLast();
    powerOff(staleController);
    runFor(ofSeconds(5));
    awaitResult(cluster.getAdmin().decommission(backup2.getId()));
    runFor(ofSeconds(10));
    append("b");
    var records = messages.select(Replicate.class).drop();
    beginAppend(caller, "c");
    runFor(Duration.ofMillis(50));
    upgradeDuringAnOutage();
    records.stopDropping();
    restart(staleController);

    forceRecovery();

    assertThat(getBlockedShards()).isEmpty();
    assertEntries("a", "b", "c");
  }

  @Test
  void majorityOfTheControllersNeedsNoServerCount() {
    upgradeDuringAnOutage();
    cluster.getControllers().subList(0, 2).forEach(this::restart);

    awaitResult(cluster.getAdmin().forceRecovery());

    append("b");
    assertEntries("a", "b");
  }

  @Test
  void salvageHasTheEntriesOfServersThatTheLogNeverSaw() {
    recreateClusterWithoutHolders();
    moveShardAndLoseControllers(backup2);
    forceRecovery();

    salvageAsAdvised();

    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a", "b");
  }

  @Test
  void forcedRecoveryWaitsForTheUpgradeOfARestartedServer() {
    moveShardAndLoseControllers(backup2);
    powerOff(backup2);
    backup2.getMachine().setMaxProtocolVersion(1);
    restart(backup2);

    assertThatThrownBy(this::forceRecovery).hasMessageContaining("upgrade " + backup2);
  }

  @Test
  void forcedRecoveryWaitsForServersThatTheLogGivesNoReplica() {
    moveShardAndLoseControllers(backup2);
    holders.forEach(this::powerOff);

    assertThatThrownBy(this::forceRecovery)
        .hasMessageContaining("waiting for " + holders.getFirst());
  }

  @Test
  @ExpectedToFail(
      value = "a view of feature level 1 has no drain states",
      withExceptions = AssertionError.class)
  void forcedRecoveryKeepsADrainThatTheControllerMissed() {
    ClusterNode staleController = cluster.getControllers().getLast();
    powerOff(staleController);
    awaitResult(cluster.getAdmin().drain(holders.getFirst().getId()));
    upgradeDuringAnOutage();
    restart(staleController);

    forceRecovery();

    assertThat(awaitResult(cluster.getAdmin().getStatus()).servers())
        .anyMatch(server -> server.drainState() == DrainState.DRAINING);
  }

  @Test
  @ExpectedToFail(
      value = "no disk names the configuration whose members have the entries",
      withExceptions = AssertionError.class)
  void forcedRecoveryReopensTheMovedShard() {
    moveShardAndLoseControllers();
    forceRecovery();

    assertThat(getBlockedShards()).isEmpty();
    assertEntries("a", "b");
  }
}

package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.control.ViewStore;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controllers lose decisions, and the servers restart before the operator intervenes. */
final class ForcedRecoveryScenarioTest extends ShardScenario {
  private final ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);
  private final ClusterNode[] servers = cluster.getServers().toArray(ClusterNode[]::new);

  ForcedRecoveryScenarioTest() {
    super(/* serverCount= */ 6, SERVER_SETTINGS.with(ReplicationSettings.HANDOFF_DELAY, "1s"));
  }

  @Test
  void staleControllerAdoptsTheMovesAndDrainsThatRestartedServersStored() {
    powerOff(controllers[2]);
    moveShardAndAppend("b");
    powerOff(controllers[0], controllers[1]);
    restartServers();
    restart(controllers[2]);

    awaitResult(cluster.getAdmin().forceRecovery());

    assertEntries("a", "b");
    assertThat(awaitResult(cluster.getAdmin().getStatus()).servers())
        .filteredOn(server -> server.drainState() == DrainState.DRAINING)
        .hasSize(3);
  }

  @Test
  void staleControllerWithOutdatedViewsBlocksTheMovedShardAndDeletesNothing() {
    powerOff(controllers[2]);
    Snapshot outdated = primary.getDisk().takeSnapshot();
    moveShardAndAppend("b");
    List<ClusterNode> holders = getMembers();
    powerOff(controllers[0], controllers[1]);
    powerOff(servers);
    Stream.of(servers).forEach(server -> replaceStoredView(server, outdated));
    restart(servers);
    restart(controllers[2]);

    awaitResult(cluster.getAdmin().forceRecovery());
    runFor(ofSeconds(10));

    assertThat(waitForBlockedShard().reason()).contains("none of its servers has a replica");
    assertThat(holders).allSatisfy(holder -> assertThat(readDisk(holder)).contains("a", "b"));
  }

  /** Only the primary knew of the move, and the backups still have their outdated replicas. */
  @Test
  void serverWithoutItsViewDoesNotCountAsAsked() {
    ClusterNode[] spares = listSpareServers().toArray(ClusterNode[]::new);
    powerOff(backup1, backup2);
    moveShardAndAppend("b");
    wipe(controllers);
    powerOff(servers);
    replaceStoredView(primary, controllers[0].getDisk().takeSnapshot());
    restart(controllers);
    restart(primary, backup1, backup2);

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().forceRecovery()))
        .hasMessageContaining("waiting for " + primary + ",");

    restart(spares);
    awaitResult(cluster.getAdmin().forceRecovery());
    assertEntries("a", "b");
  }

  @Test
  void intactDisksAreTrustedAfterAStartOnEmptyOnesAlthoughTheirIdsAreLost() {
    wipe(controllers);
    restart(controllers);
    awaitResult(cluster.getAdmin().forceRecovery());
    append("b");
    powerOff(servers);
    List<Snapshot> intactDisks =
        Stream.of(servers).map(server -> server.getDisk().takeSnapshot()).toList();
    wipe(servers);
    restart(servers);
    runFor(ofSeconds(10));
    powerOff(servers);

    for (int index = 0; index < servers.length; index++) {
      servers[index].getDisk().restoreSnapshot(intactDisks.get(index));
    }
    restart(servers);

    assertEntries("a", "b");
  }

  @Test
  void emptyControllersAdoptTheViewOfRestartedServers() {
    wipe(controllers);
    restartServers();
    restart(controllers);

    awaitResult(cluster.getAdmin().forceRecovery());

    append("b");
    assertEveryReplicaHolds("a", "b");
  }

  @Test
  void soleMemberReopensUnsealedAlthoughItsFloorIsLost() {
    listOtherServers(primary).forEach(this::powerOff);
    waitForMembers(primary);
    append("b");
    wipe(controllers);
    restartServers();
    restart(controllers);

    awaitResult(cluster.getAdmin().forceRecovery());
    reopenAsAdvised();

    append("c");
    assertEveryReplicaHolds("a", "b", "c");
  }

  @Test
  void oldControllersRefuseRestartedServersUntilTheRecoveryIsForced() {
    List<Snapshot> oldDisks =
        Stream.of(controllers).map(controller -> controller.getDisk().takeSnapshot()).toList();
    moveShardAndAppend("b");
    powerOff(controllers);
    restartServers();
    for (int index = 0; index < controllers.length; index++) {
      controllers[index].getDisk().restoreSnapshot(oldDisks.get(index));
    }
    restart(controllers);
    runFor(ofSeconds(10));

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().getStatus()))
        .hasMessageContaining("force-recovery");
    awaitResult(cluster.getAdmin().forceRecovery());
    assertEntries("a", "b");
  }

  @Test
  void recoveryWaitsForTheOnlyServersThatKnowTheLatestConfiguration() {
    ClusterNode[] informed = appendWithoutBackup2AndLoseControllers("b");

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().forceRecovery()))
        .hasMessageContaining("waiting for")
        .hasMessageContaining(primary.toString());

    restart(informed);
    awaitResult(cluster.getAdmin().forceRecovery());
    assertEveryReplicaHolds("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverOnAnEmptyOrOlderDiskDoesNotCountAsAsked(boolean isEmpty) {
    Snapshot oldDisk = primary.getDisk().takeSnapshot();
    powerOff(primary);
    recoverCluster();
    waitUntil(() -> getMembers().contains(primary));
    listOtherServers(primary).forEach(this::powerOff);
    waitForMembers(primary);
    append("b");
    wipe(controllers);
    powerOff(primary);
    Snapshot intactDisk = primary.getDisk().takeSnapshot();
    primary.getDisk().restoreSnapshot(oldDisk);
    if (isEmpty) {
      wipe(primary);
    }
    restart(cluster.getNodes().toArray(ClusterNode[]::new));

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().forceRecovery()))
        .hasMessageContaining("waiting for " + primary + ",");

    powerOff(primary);
    primary.getDisk().restoreSnapshot(intactDisk);
    restart(primary);
    awaitResult(cluster.getAdmin().forceRecovery());
    reopenAsAdvised();
    assertEntries("a", "b");
  }

  @Test
  void serverWithACorruptViewDoesNotCountAsAskedAndKeepsItsEntries() {
    wipe(controllers);
    powerOff(servers);
    primary.getDisk().flipBit(ViewStore.FILE_NAME, /* bitIndex= */ 100);
    restart(cluster.getNodes().toArray(ClusterNode[]::new));

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().forceRecovery()))
        .hasMessageContaining("waiting for " + primary + ",");

    awaitResult(cluster.getAdmin().forceRecovery(List.of(primary.getId())));
    reopenAsAdvised();
    assertEveryReplicaHolds("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverWithOnlyTheCopyOfItsViewCountsAsAsked(boolean isMissing) {
    restartServers();
    recoverCluster();
    listOtherServers(primary).forEach(this::powerOff);
    waitForMembers(primary);
    append("b");
    runFor(ofSeconds(1));
    wipe(controllers);
    powerOff(primary);
    if (isMissing) {
      Snapshot empty = controllers[0].getDisk().takeSnapshot();
      Snapshot current = primary.getDisk().takeSnapshot();
      primary.getDisk().restoreSnapshot(current.withFileFrom(empty, ViewStore.FILE_NAME));
    } else {
      primary.getDisk().flipBit(ViewStore.FILE_NAME, /* bitIndex= */ 100);
    }
    restart(cluster.getNodes().toArray(ClusterNode[]::new));

    awaitResult(cluster.getAdmin().forceRecovery());
    reopenAsAdvised();

    assertEveryReplicaHolds("a", "b");
  }

  @Test
  void serverThatWasNamedLostKeepsItsEntriesAndTheStatusReportsThem() {
    ClusterNode[] informed = appendWithoutBackup2AndLoseControllers("b");
    awaitResult(
        cluster.getAdmin().forceRecovery(Stream.of(informed).map(ClusterNode::getId).toList()));
    reopenAsAdvised();
    replaceRefusedClient();
    append("c");

    restart(informed);
    runFor(ofSeconds(10));

    assertThat(waitForBlockedShard().command()).contains("accept-loss");
    assertThat(readDisk(primary)).containsExactly("a", "b");
  }

  @Test
  void configurationThatNoServerStoredLosesNoEntry() {
    List<Snapshot> oldDisks =
        Stream.of(servers).map(server -> server.getDisk().takeSnapshot()).toList();
    backup2.setDowntime(ofHours(1));
    backup2.getMachine().stopNode();
    waitForMembers(primary, backup1);
    append("b");
    wipe(controllers);
    powerOff(servers);
    for (int index = 0; index < servers.length; index++) {
      replaceStoredView(servers[index], oldDisks.get(index));
    }
    restart(servers);
    restart(controllers);
    cutLinks(backup2, listOtherServers(backup2));

    awaitResult(cluster.getAdmin().forceRecovery());
    runFor(ofSeconds(10));
    network.healAllLinks();

    assertEveryReplicaHolds("a", "b");
  }

  /** Leaves only {@code backup2} running, with an outdated view, and returns the other servers. */
  private ClusterNode[] appendWithoutBackup2AndLoseControllers(String data) {
    removeBackup2();
    append(data);
    runFor(ofSeconds(1));
    wipe(controllers);
    powerOff(servers);
    restart(controllers);
    restart(backup2);
    return listOtherServers(backup2).toArray(ClusterNode[]::new);
  }

  private void moveShardAndAppend(String data) {
    List<ClusterNode> spares = listSpareServers();
    getMembers().forEach(member -> awaitResult(cluster.getAdmin().drain(member.getId())));
    waitUntil(() -> spares.containsAll(getMembers()));
    append(data);
    runFor(ofSeconds(5));
  }

  private static void replaceStoredView(ClusterNode server, Snapshot source) {
    Snapshot current = server.getDisk().takeSnapshot();
    server.getDisk().restoreSnapshot(current.withFileFrom(source, ViewStore.FILE_NAME));
  }

  private void restartServers() {
    powerOff(servers);
    restart(servers);
  }
}

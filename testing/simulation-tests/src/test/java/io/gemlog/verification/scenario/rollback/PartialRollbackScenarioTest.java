package io.gemlog.verification.scenario.rollback;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.control.ViewStore;
import io.gemlog.server.DataServer;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every disk but the primary's returns to a snapshot, and the cluster continues without it. */
final class PartialRollbackScenarioTest extends DiskExchangeScenario {
  PartialRollbackScenarioTest() {
    super(/* serverCount= */ 3, SERVER_SETTINGS.with(ReplicationSettings.HANDOFF_DELAY, "1s"));
    limitColdRecoveryWait();
  }

  @Test
  void diskWithReusedEpochsStaysOutAndKeepsItsEntries() {
    rollBackWithoutPrimary(cluster.getNodes(), () -> powerOff(primary));
    passViewIndexOfPrimary();

    var process = startPrimary();

    assertPrimaryStaysOut();
    assertThat(process.getFailure()).hasMessageContaining("rolled back");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskWithReusedEpochsStaysOutAfterMoreRecoveriesThanTheViewLists(boolean viewsAreMissing) {
    rollBackWithoutPrimary(cluster.getNodes(), () -> powerOff(primary));
    passSequenceOfPrimary();
    for (int count = 0; count < RecoveryHistory.getMaxLength(1) + 2; count++) {
      crash(backup1, backup2);
      restart(backup1, backup2);
      awaitResult(client.append("other", encode("x")));
    }
    if (viewsAreMissing) {
      deleteViewsOfPrimary();
    }

    var process = startPrimary();

    assertPrimaryStaysOut();
    assertThat(process.getFailure())
        .hasMessageContaining(viewsAreMissing ? "no intact view" : "rolled back");
  }

  @Test
  void diskWithReusedEpochsStaysOutAfterAForcedRecovery() {
    rollBackWithoutPrimary(cluster.getNodes(), () -> powerOff(primary));
    startPrimary();
    awaitResult(cluster.getAdmin().forceRecovery(List.of(primary.getId())));
    reopenAsAdvised();
    runFor(ofSeconds(10));

    startPrimary();

    assertPrimaryStaysOut();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskWithReusedEpochsAndADamagedViewStaysOut(boolean readFails) {
    rollBackWithoutPrimary(cluster.getNodes(), () -> powerOff(primary));
    passViewIndexOfPrimary();
    passSequenceOfPrimary();
    if (readFails) {
      primary.getDisk().failReads(ViewStore.FILE_NAME);
    } else {
      primary.getDisk().flipBit(ViewStore.FILE_NAME, /* bitIndex= */ 100);
    }

    var process = startPrimary();

    assertPrimaryStaysOut();
    assertThat(process.getFailure()).hasMessageContaining("rolled back");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskWithReusedEpochsAndNoIntactViewStaysOut(boolean areMissing) {
    rollBackWithoutPrimary(cluster.getNodes(), () -> powerOff(primary));
    passViewIndexOfPrimary();
    passSequenceOfPrimary();
    if (areMissing) {
      deleteViewsOfPrimary();
    } else {
      primary.getDisk().flipBit(ViewStore.FILE_NAME, /* bitIndex= */ 100);
      primary.getDisk().flipBit(ViewStore.COPY_FILE_NAME, /* bitIndex= */ 100);
    }

    var process = startPrimary();

    assertPrimaryStaysOut();
    assertThat(process.getFailure()).hasMessageContaining("no intact view");
  }

  @Test
  void diskWithoutViewsStaysOutIfItReturnsBeforeTheRecovery() {
    List<Snapshot> oldDisks = appendOldAndReturnEarlierDisks();
    deleteViewsOfPrimary();
    restoreOtherDisks(oldDisks);
    startNodes(cluster.getControllers());

    assertThat(startPrimary().getFailure()).hasMessageContaining("no intact view");
  }

  @Test
  void diskWithoutViewsStaysOutIfAMemberHasItsIncarnation() {
    List<Snapshot> oldDisks = appendOldAndReturnEarlierDisks();
    deleteViewsOfPrimary();
    Snapshot replacedDisk = primary.getDisk().takeSnapshot();
    restoreOtherDisks(oldDisks);
    primary.getDisk().restoreSnapshot(oldDisks.get(cluster.getNodes().indexOf(primary)));
    startNodes(cluster.getNodes());
    cluster.getServers().forEach(this::powerOff);
    primary.getDisk().restoreSnapshot(replacedDisk);

    assertThat(startPrimary().getFailure()).hasMessageContaining("no intact view");
  }

  @Test
  void newDiskStoresItsViewBeforeItIsReady() {
    cluster.getServers().forEach(this::powerOff);
    recoverCluster();
    wipe(primary);

    assertPrimaryStoresItsViewBeforeItIsReady();
  }

  @Test
  void diskWithRecordsButNoViewStoresOneBeforeItIsReady() {
    powerOff(primary);
    deleteViewsOfPrimary();

    assertPrimaryStoresItsViewBeforeItIsReady();
  }

  private void assertPrimaryStoresItsViewBeforeItIsReady() {
    var reports = messages.select(Report.class).from(primary);
    primary.setDowntime(Duration.ZERO);

    simulation.runUntil(reports::wasSent, ofSeconds(10));
    powerOff(primary);

    assertThat(primary.getDisk().listFiles()).contains(ViewStore.FILE_NAME);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverWithoutViewsJoinsIfItMissedNoRollback(boolean branchIsInCheckpoint) {
    cluster.getServers().forEach(this::powerOff);
    recoverCluster();
    append("b");
    if (branchIsInCheckpoint) {
      powerOff(primary);
      startPrimary();
    }
    powerOff(primary);
    append("c");
    runFor(ofSeconds(1));
    deleteViewsOfPrimary();

    assertThat(startPrimary().getFailure()).isNull();
    assertThat(getMembers()).contains(primary);
    assertEntries("a", "b", "c");
  }

  @Test
  void diskWithoutViewsStaysOutIfBothHistoriesRecoveredInTheSameEpoch() {
    rollBackWithoutPrimary(cluster.getServers(), () -> powerOff(primary));
    passViewIndexOfPrimary();
    passSequenceOfPrimary();
    deleteViewsOfPrimary();

    assertThat(startPrimary().getFailure()).hasMessageContaining("no intact view");
    assertPrimaryStaysOut();
  }

  @Test
  void serverWithUnreadableViewsJoinsWithTheViewOfAnother() {
    cluster.getServers().forEach(this::powerOff);
    recoverCluster();
    powerOff(primary);
    append("b");
    runFor(ofSeconds(1));
    primary.getDisk().failReads(ViewStore.FILE_NAME);
    primary.getDisk().failReads(ViewStore.COPY_FILE_NAME);
    assertThat(startPrimary().getFailure()).hasMessageContaining("can read neither");

    replaceFileOfPrimary(ViewStore.FILE_NAME, backup1.getDisk().takeSnapshot());

    assertThat(startPrimary().getFailure()).isNull();
    assertThat(getMembers()).contains(primary);
  }

  @Test
  void serverWithAnUnreadableViewAndNoCopyJoins() {
    powerOff(primary);
    primary.getDisk().failReads(ViewStore.FILE_NAME);

    assertThat(startPrimary().getFailure()).isNull();
    assertThat(getMembers()).contains(primary);
  }

  @Test
  void pausedServerWithReusedEpochsStaysOut() {
    rollBackWithoutPrimary(
        List.of(),
        () -> {
          handOffTwice();
          primary.getMachine().getProcess().pause();
        });
    passViewIndexOfPrimary();
    passSequenceOfPrimary();

    primary.endSupervision();
    primary.getMachine().getProcess().resume();
    runFor(ofSeconds(30));

    assertPrimaryStaysOut();
  }

  @Test
  void disconnectedServerStaysOutAfterMoreRecoveriesThanTheViewLists() {
    rollBackWithoutPrimary(
        List.of(),
        () -> {
          handOffTwice();
          disconnectPrimary();
        });
    passSequenceOfPrimary();
    recoverWithoutPrimaryBeyondTheView();

    assertReconnectedPrimaryHalts();
    assertPrimaryStaysOut();
  }

  @Test
  void disconnectedServerRejoinsAfterMoreRecoveriesThanTheViewLists() {
    var process = primary.getMachine().getProcess();
    disconnectPrimary();
    client = createCaller(List.of(backup1.getAddress(), backup2.getAddress())).client();
    append("b");
    recoverWithoutPrimaryBeyondTheView();

    recoverCluster();

    assertThat(primary.getMachine().getProcess()).isSameAs(process);
    assertThat(getMembers()).contains(primary);
    assertEntries("a", "b");
  }

  private void recoverWithoutPrimaryBeyondTheView() {
    for (int count = 0; count < RecoveryHistory.getMaxLength(1) + 2; count++) {
      crash(backup1, backup2);
      restart(backup1, backup2);
      awaitResult(client.append("other", encode("x")));
    }
  }

  @Test
  void disconnectedServerWithReusedEpochsStaysOutAfterARestartToo() {
    rollBackWithoutPrimary(
        List.of(),
        () -> {
          handOffTwice();
          disconnectPrimary();
        });
    passViewIndexOfPrimary();
    passSequenceOfPrimary();

    assertReconnectedPrimaryHalts();

    assertThat(startPrimary().getFailure()).hasMessageContaining("rolled back");
    assertPrimaryStaysOut();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverWithTheHigherViewIndexStopsNoPeer(boolean reusesEpochs) {
    rollBackWithoutPrimary(
        List.of(),
        () -> {
          if (reusesEpochs) {
            handOffTwice();
          }
          passViewIndexOfPrimary();
          disconnectPrimary();
        });
    passSequenceOfPrimary();
    var peers = List.of(backup1.getMachine().getProcess(), backup2.getMachine().getProcess());
    network.healAllLinks();
    cutLinks(primary, cluster.getControllers());
    runFor(ofSeconds(10));

    assertThat(peers).allMatch(peer -> peer.getFailure() == null);
    assertReconnectedPrimaryHalts();
    awaitResult(cluster.getAdmin().forceRecovery(List.of(primary.getId())));
    reopenAsAdvised();
    runFor(ofSeconds(10));
    startPrimary();
    assertPrimaryStaysOut();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void primaryWhoseClockStoppedDuringTheRollbackHalts(boolean reachesOnlyPeers) {
    rollBackWithoutPrimary(
        List.of(backup2),
        () -> {
          passViewIndexOfPrimary();
          runFor(ofSeconds(1));
          primary.getMachine().getProcess().pause();
          primary.getMachine().getClock().setRate(1e-6);
        });
    passViewIndexOfPrimary();
    passViewIndexOfPrimary();
    var process = primary.getMachine().getProcess();
    primary.endSupervision();

    cutLinks(primary, reachesOnlyPeers ? cluster.getControllers() : List.of(backup1, backup2));
    primary.getMachine().getClock().synchronize();
    process.resume();
    runFor(ofSeconds(2));
    network.healAllLinks();
    runFor(ofSeconds(10));

    assertThat(process.getFailure()).hasMessageContaining("rolled back");
    assertPrimaryStaysOut();
  }

  @Test
  void primaryHaltsIfItsConnectionToTheNextLeaderCompletesAfterTheRollback() {
    ClusterNode leader = findController(ControllerRole.LEADER);
    rollBackWithoutPrimary(
        List.of(backup2),
        () -> {
          passViewIndexOfPrimary();
          for (ClusterNode controller : cluster.getControllers()) {
            if (!controller.equals(leader)) {
              network.cutLink(primary.getMachine(), controller.getMachine());
              network.resetConnections(primary.getMachine(), controller.getMachine());
            }
          }
          runFor(ofSeconds(2));
          primary.getMachine().getProcess().pause();
          primary.getMachine().getClock().setRate(1e-6);
        });
    passViewIndexOfPrimary();
    passViewIndexOfPrimary();
    powerOff(leader);
    runFor(ofSeconds(2));
    var process = primary.getMachine().getProcess();
    primary.endSupervision();

    network.healAllLinks();
    cutLinks(primary, List.of(backup1, backup2));
    primary.getMachine().getClock().synchronize();
    process.resume();
    runFor(ofSeconds(2));

    assertThat(process.getFailure()).hasMessageContaining("rolled back");
    assertPrimaryStaysOut();
  }

  /** Two handoffs raise the epoch as far as the recovery after the rollback does. */
  private void handOffTwice() {
    for (int count = 0; count < 2; count++) {
      ClusterNode previous = getMembers().getFirst();
      awaitResult(cluster.getAdmin().drain(previous.getId()));
      waitUntil(() -> !getMembers().getFirst().equals(previous));
      awaitResult(cluster.getAdmin().undrain(previous.getId()));
    }
    runFor(ofSeconds(5));
  }

  /** Restarts every node, appends "old", and powers all off. Returns their disks from before. */
  private List<Snapshot> appendOldAndReturnEarlierDisks() {
    List<Snapshot> oldDisks = stopAndCopyDisks(cluster.getNodes());
    startNodes(cluster.getNodes());
    append("old");
    runFor(ofSeconds(2));
    cluster.getNodes().forEach(this::powerOff);
    network.removeObserver(cluster.getMonitor());
    return oldDisks;
  }

  private void restoreOtherDisks(List<Snapshot> disks) {
    for (int index = 0; index < disks.size(); index++) {
      ClusterNode node = cluster.getNodes().get(index);
      if (!node.equals(primary)) {
        node.getDisk().restoreSnapshot(disks.get(index));
      }
    }
  }

  private void deleteViewsOfPrimary() {
    Snapshot withoutViews = cluster.getControllers().getFirst().getDisk().takeSnapshot();
    replaceFileOfPrimary(ViewStore.FILE_NAME, withoutViews);
    replaceFileOfPrimary(ViewStore.COPY_FILE_NAME, withoutViews);
  }

  private void replaceFileOfPrimary(String name, Snapshot source) {
    primary.getDisk().restoreSnapshot(primary.getDisk().takeSnapshot().withFileFrom(source, name));
  }

  private void disconnectPrimary() {
    runFor(ofSeconds(1));
    cutLinks(primary, cluster.getNodes().stream().filter(node -> !node.equals(primary)).toList());
  }

  private void passSequenceOfPrimary() {
    for (int count = 0; count < 10; count++) {
      awaitResult(client.append("other", encode("x")));
    }
  }

  private void assertReconnectedPrimaryHalts() {
    var process = primary.getMachine().getProcess();
    primary.endSupervision();
    network.healAllLinks();
    runFor(ofSeconds(30));
    assertThat(process.getFailure()).hasMessageContaining("rolled back");
  }

  /** The lost history restarts {@code restarted}, appends "old", and ends with {@code lastStep}. */
  private void rollBackWithoutPrimary(List<ClusterNode> restarted, Runnable lastStep) {
    List<ClusterNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(primary)).toList();
    List<Snapshot> oldDisks = others.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    restarted.forEach(this::powerOff);
    recoverCluster();
    append("old");
    runFor(ofSeconds(2));
    lastStep.run();
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(others, oldDisks);
    client = createCaller(List.of(backup1.getAddress(), backup2.getAddress())).client();
    append("new");
  }

  private void passViewIndexOfPrimary() {
    for (int count = 0; count < 20; count++) {
      awaitResult(cluster.getAdmin().drain(backup2.getId()));
      awaitResult(cluster.getAdmin().undrain(backup2.getId()));
    }
  }

  private SimulatedProcess startPrimary() {
    primary.endSupervision();
    var process = primary.getMachine().startNode(DataServer::start, primary.getSettings());
    runFor(ofSeconds(10));
    return process;
  }

  private void assertPrimaryStaysOut() {
    assertThat(awaitResult(cluster.getAdmin().getView()).getShard(0).findMember(primary.getId()))
        .isNull();
    assertThat(readDisk(primary)).containsExactly("a", "old");
    assertEntries("a", "new");
  }
}

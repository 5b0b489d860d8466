package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.replication.control.ViewStore;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every controller returns to a disk from before the primary continued alone with entry "b". */
final class OldControllerDisksScenarioTest extends DiskExchangeScenario {
  private final List<ClusterNode> controllers = cluster.getControllers();
  private final List<ClusterNode> backups = List.of(backup1, backup2);

  @Test
  void restartedServerRevealsTheRollback() {
    rollBackControllers(() -> powerOff(backup1, backup2));
    startNodes(cluster.getServers());

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().getStatus()))
        .hasMessageContaining("force-recovery");
    awaitResult(cluster.getAdmin().forceRecovery());
    reopenAsAdvised();
    assertEntries("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardWaitsForTheOnlyInformedServerAndAdoptsItsConfiguration(boolean cleanShutdown) {
    rollBackControllers(
        cleanShutdown ? () -> stopAndCopyDisks(backups) : () -> powerOff(backup1, backup2));
    // These starts take the index of the log beyond that of the primary's view.
    for (int startCount = 0; startCount < 5; startCount++) {
      startNodes(backups);
      stopAndCopyDisks(backups);
    }
    startNodes(backups);
    assertUnavailable();
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin declare-lost " + primary);

    startNodes(List.of(primary));
    assertThat(wasLogged("Adopting version=")).isTrue();
    reopenAsAdvised();
    assertEntries("a", "b");
  }

  @Test
  void runningBackupsDoNotRemoveTheOnlyInformedServer() {
    // A view that waited in the socket of a paused backup would inform that too.
    backups.forEach(backup -> messages.select(ViewUpdate.class).to(backup).drop());
    rollBackControllers(() -> backups.forEach(backup -> backup.getMachine().getProcess().pause()));
    messages.stopDropping();
    backups.forEach(backup -> backup.getMachine().getProcess().resume());

    assertUnavailable();
    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().importLoss(0, 1_000_000_000_000L)))
        .hasMessageContaining("has not shown its view");
  }

  @Test
  void laterCrashesOfTheControllersDoNotEndTheWait() {
    rollBackControllers(() -> stopAndCopyDisks(backups));
    controllers.forEach(this::crash);
    startNodes(controllers);
    startNodes(backups);

    assertUnavailable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatWasNotAwaitedKeepsItsEntries(boolean declaredLost) {
    if (!declaredLost) {
      limitColdRecoveryWait();
    }
    rollBackControllers(() -> powerOff(backup1, backup2));
    startNodes(backups);
    if (declaredLost) {
      declareLost(primary);
      reopenBlockedShards();
    }
    awaitResult(createCaller(cluster.getServerAddresses()).client().append(LOG, encode("c")));
    startNodes(List.of(primary));

    assertThat(readDisk(primary)).containsExactly("a", "b");
    assertThat(getBlockedShards()).isNotEmpty();
  }

  @Test
  void outdatedFloorDoesNotLetARemovedMemberReplaceTheSoleOne() {
    powerOff(backup1, backup2);
    waitForMembers(primary);
    runFor(ofSeconds(1));
    rollBackControllers(() -> {});
    messages.select(Inventory.class).from(primary).drop();
    selectProposals(primary).drop();
    startNodes(cluster.getServers());
    messages.stopDropping();

    assertEntries("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soleMemberWaitsForTheFormerMemberThatReplacedIt(boolean keepsRunning) {
    powerOff(backup1, backup2);
    waitForMembers(primary);
    runFor(ofSeconds(1));
    List<Snapshot> oldDisks = copyControllerDisks();
    if (keepsRunning) {
      network.partition(List.of(primary.getMachine()));
    } else {
      powerOff(primary);
    }
    startNodes(List.of(backup1));
    append("b");
    powerOff(backup1);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);
    if (keepsRunning) {
      network.healAllLinks();
    } else {
      startNodes(List.of(primary));
    }

    assertUnavailable();
    assertThat(waitForBlockedShard().reason()).contains(backup1.toString());
    startNodes(backups);
    if (keepsRunning) {
      // No restart has taken the index of the log beyond that of the former member's view.
      awaitResult(cluster.getAdmin().forceRecovery());
    }
    reopenAsAdvised();
    assertEntries("a", "b");
  }

  @Test
  void keepsEntryOfADecisionThatOnlyTheWriteAheadLogHas() {
    primary.getDisk().stallWorker(ViewStore.FILE_NAME, ofSeconds(20));
    rollBackControllers(() -> backups.forEach(this::crash));
    messages.select(Inventory.class).from(primary).drop();
    selectProposals(primary).drop();
    startNodes(cluster.getServers());
    messages.stopDropping();

    // The index of the primary's view is beyond that of the log.
    awaitResult(cluster.getAdmin().forceRecovery());
    reopenAsAdvised();
    assertEntries("a", "b");
  }

  @Test
  void runningSoleMemberServesAgainOnceTheFormerMembersAreDeclaredLost() {
    powerOff(backup1, backup2);
    waitForMembers(primary);
    restartOnDisks(controllers, copyControllerDisks());
    declareLost(backup1);
    var append = client.append(LOG, encode("b"));
    runFor(ofSeconds(1));
    assertThat(append).isNotDone();
    declareLost(backup2);
    reopenAsAdvised();

    assertEntryNumber(append, 2);
  }

  @Test
  void shardThatIsFencedAfterTheRebootDoesNotWaitForAFormerMember() {
    powerOff(backup2);
    waitForMembers(primary, backup1);
    runFor(ofSeconds(1));
    crash(primary, backup1);
    restartOnDisks(controllers, copyControllerDisks());
    startNodes(List.of(primary, backup1));

    assertEntries("a");
    powerOff(backup1);
    assertEntryNumber(client.append(LOG, encode("b")), 2);
  }

  @Test
  void rebootsOfOneControllerAtATimeAwaitNoServer() {
    for (ClusterNode controller : controllers) {
      powerOff(controller);
      if (controller.equals(controllers.getLast())) {
        powerOff(primary);
      }
      startNodes(List.of(controller));
    }
    runFor(ofMinutes(1));

    assertEntryNumber(client.append(LOG, encode("b")), 2);
  }

  private List<Snapshot> copyControllerDisks() {
    return controllers.stream().map(node -> node.getDisk().takeSnapshot()).toList();
  }

  private void rollBackControllers(Runnable stopBackups) {
    List<Snapshot> oldDisks = copyControllerDisks();
    stopBackups.run();
    append("b");
    runFor(ofSeconds(5));
    powerOff(primary);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);
  }
}

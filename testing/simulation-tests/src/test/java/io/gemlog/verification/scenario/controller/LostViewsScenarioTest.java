package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controllers may lack decisions, and disks that could show them are gone. */
final class LostViewsScenarioTest extends DiskExchangeScenario {
  private final List<ClusterNode> controllers = cluster.getControllers();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void removedMemberDoesNotContinueAfterTheOthersAreLost(int declaredCount) {
    List<Snapshot> oldDisks = copyDisks(controllers);
    crash(backup2);
    append("b");
    wipe(primary, backup1);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);
    List<ClusterNode> lost = List.of(primary, backup1);

    startNodes(List.of(backup2));
    startNodes(lost.subList(declaredCount, lost.size()));
    lost.subList(0, declaredCount).forEach(this::declareLost);

    assertUnavailable();
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin reopen 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerBackupsDoNotContinueAfterTheSoleMemberIsLost(boolean declared) {
    List<Snapshot> oldDisks = copyDisks(controllers);
    powerOff(backup1, backup2);
    append("b");
    wipe(primary);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);

    startNodes(List.of(backup1, backup2));
    if (declared) {
      declareLost(primary);
    } else {
      startNodes(List.of(primary));
    }

    assertUnavailable();
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin reopen 0");
  }

  @Test
  void oldFloorProvesNothingIfTheSoleMemberIsLostAfterShowingItsView() {
    powerOff(backup1, backup2);
    waitForMembers(primary);
    List<Snapshot> oldDisks = copyDisks(controllers);
    append("b");
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);
    wipe(primary);

    startNodes(cluster.getServers());

    assertUnavailable();
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin reopen 0");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void remountingVolumesAfterAPowerCutNeedsNoOperator(int unmountedCount) {
    List<ClusterNode> unmounted = List.of(primary, backup1, backup2).subList(0, unmountedCount);
    cluster.getNodes().forEach(this::powerOff);
    List<Snapshot> volumes = copyDisks(unmounted);
    unmounted.forEach(this::wipe);
    startNodes(cluster.getNodes());
    assertUnavailable();

    restartOnDisks(unmounted, volumes);

    assertThat(getBlockedShards()).isEmpty();
    assertEntries("a");
  }

  @Test
  void diskThatWasDeclaredLostEndsTheWaitByReturning() {
    cluster.getNodes().forEach(this::powerOff);
    startNodes(controllers);
    startNodes(List.of(backup1, backup2));
    declareLost(primary);
    assertUnavailable();

    recoverCluster();

    assertEntries("a");
  }

  @Test
  void oneOfTwoReturningVolumesDoesNotEndTheWait() {
    List<Snapshot> oldDisks = copyDisks(controllers);
    powerOff(backup1, backup2);
    List<Snapshot> volume = copyDisks(List.of(backup1));
    append("b");
    wipe(primary, backup1);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);
    startNodes(cluster.getServers());

    restartOnDisks(List.of(backup1), volume);

    assertUnavailable();
  }

  @Test
  void returningVolumeWithALaterViewDoesNotEndTheWait() {
    List<Snapshot> oldDisks = copyDisks(controllers);
    powerOff(backup1, backup2);
    append("b");
    List<Snapshot> volume = stopAndCopyDisks(List.of(primary));
    wipe(primary);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);
    startNodes(cluster.getServers());

    restartOnDisks(List.of(primary), volume);

    assertUnavailable();
    reopenAsAdvised();
    client = createCaller(cluster.getServerAddresses()).client();
    assertEntries("a", "b");
  }

  /** The disks equal those of {@link #formerBackupsDoNotContinueAfterTheSoleMemberIsLost}. */
  @Test
  void powerCutThatCostsOneDiskLosesNothingAfterAConfirmation() {
    cluster.getNodes().forEach(this::powerOff);
    wipe(primary);

    recoverFromLastDisk();

    assertEntries("a");
  }

  @Test
  void crashThatCostsOneDiskNeedsNoOperator() {
    cluster.getNodes().forEach(this::crash);
    wipe(primary);

    recoverCluster();

    assertEntries("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void disksThatAreRestoredWithoutARebootWaitForTheOperator(int interruptedStartCount) {
    List<ClusterNode> nodes = cluster.getNodes();
    List<Snapshot> oldDisks = copyDisks(nodes);
    cluster.getServers().forEach(this::crash);
    recoverCluster();
    append("b");
    nodes.forEach(this::crash);
    network.removeObserver(cluster.getMonitor());
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getDisk().restoreSnapshot(oldDisks.get(index));
    }

    for (int count = 0; count < interruptedStartCount; count++) {
      startNodes(cluster.getServers());
      cluster.getServers().forEach(this::crash);
    }
    startNodes(nodes);

    assertUnavailable();
    reopenAsAdvised();
    client = createCaller(cluster.getServerAddresses()).client();
    assertEntries("a");
  }

  private List<Snapshot> copyDisks(List<ClusterNode> nodes) {
    runFor(ofSeconds(2));
    return nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
  }
}

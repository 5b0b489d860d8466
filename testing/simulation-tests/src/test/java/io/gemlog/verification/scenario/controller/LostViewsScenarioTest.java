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
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(
      value = "the wait for an operator outlasts the return of the disks",
      withExceptions = AssertionError.class)
  void remountingTwoVolumesAfterAPowerCutNeedsNoOperator() {
    List<ClusterNode> unmounted = List.of(primary, backup1);
    cluster.getNodes().forEach(this::powerOff);
    List<Snapshot> volumes = copyDisks(unmounted);
    wipe(primary, backup1);
    startNodes(cluster.getNodes());

    restartOnDisks(unmounted, volumes);

    assertThat(awaitResult(cluster.getAdmin().getStatus()).blockedShards()).isEmpty();
  }

  @Test
  void powerCutThatCostsOneDiskNeedsNoOperator() {
    cluster.getNodes().forEach(this::powerOff);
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

package io.gemlog.verification.scenario.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers start without their disks, as with unmounted volumes, and get them back later. */
final class ReturningDiskScenarioTest extends DiskExchangeScenario {
  private final List<ClusterNode> servers = cluster.getServers();

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "12, false"})
  void serviceResumesWhenTheIntactDisksReturn(int emptyStartCount, boolean powerLoss) {
    if (powerLoss) {
      powerOff(primary, backup1, backup2);
    }
    var intactDisks = restartOnEmptyDisks(servers);
    for (int count = 1; count < emptyStartCount; count++) {
      restartOnEmptyDisks(servers);
    }
    assertUnavailable();

    restartOnDisks(servers, intactDisks);

    append("b");
    assertEveryReplicaHolds("a", "b");
  }

  @Test
  void returningDiskKeepsTheEntriesThatARecoveryWithoutItLeftOut() {
    appendAndRollBack("b", primary);
    List<ClusterNode> backups = List.of(backup1, backup2);
    var intactDisks = restartOnEmptyDisks(backups);
    restart(primary);
    reopenAsAdvised();
    replaceRefusedClient();
    append("c");

    restartOnDisks(backups, intactDisks);

    assertThat(waitForBlockedShard().command()).contains("accept-loss");
    assertThat(readDisk(backup1)).containsExactly("a", "b");
    acceptLoss();
    assertEveryReplicaHolds("a", "c");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void serviceResumesAfterStartsOnOlderCopiesOfTheDisks(int copyStartCount) {
    var oldDisks = stopAndCopyDisks(servers);
    recoverCluster();
    append("b");
    var intactDisks = restartOnDisks(servers, oldDisks);
    for (int count = 1; count < copyStartCount; count++) {
      stopAndCopyDisks(servers);
      startNodes(servers);
    }
    assertUnavailable();

    restartOnDisks(servers, intactDisks);

    append("c");
    assertEveryReplicaHolds("a", "b", "c");
  }

  @Test
  void oneReturningDiskSufficesWithAConfirmation() {
    powerOff(primary, backup1, backup2);
    var intactDisks = restartOnEmptyDisks(servers);

    restartOnDisks(servers.subList(0, 1), intactDisks);
    reopenAsAdvised();

    append("b");
    assertEveryReplicaHolds("a", "b");
  }

  @Test
  void returningDisksDoNotStandForMembersOnTheTemporaryDisks() {
    List<SimulatedDisk.Snapshot> originalDisks = new ArrayList<>();
    for (ClusterNode server : servers) {
      originalDisks.addAll(restartOnEmptyDisks(List.of(server)));
      recoverCluster();
    }
    append("b");

    var temporaryDisks = restartOnDisks(servers, originalDisks);
    assertUnavailable();

    restartOnDisks(servers, temporaryDisks);
    assertEveryReplicaHolds("a", "b");
  }
}

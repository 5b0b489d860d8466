package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.replication.control.ViewStore;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A disk that was given up returns with an acknowledged append, but without its commit. */
final class UnstoredCommitScenarioTest extends ShardScenario {
  private final ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);

  @Test
  void diskKeepsTheAppendAfterASalvage() {
    appendAloneAndPowerOff();
    restart(backup1, backup2);
    declareLost(primary);
    salvageAsAdvised();

    assertKeptUntilAccepted();
  }

  @Test
  void diskKeepsTheAppendAfterAForcedRecovery() {
    appendAloneAndPowerOff();
    wipe(controllers);
    restart(controllers);
    restart(backup1, backup2);
    awaitResult(cluster.getAdmin().forceRecovery(List.of(primary.getId())));
    reopenAsAdvised();

    assertKeptUntilAccepted();
  }

  @Test
  void diskKeepsTheAppendAfterAForcedRecoveryFromAnOutdatedView() {
    Snapshot outdated = backup1.getDisk().takeSnapshot();
    for (ClusterNode successor : List.of(backup1, primary)) {
      failOver(successor);
      recoverCluster();
    }
    appendAloneAndPowerOff();
    wipe(controllers);
    for (ClusterNode survivor : List.of(backup1, backup2)) {
      Snapshot disk = survivor.getDisk().takeSnapshot();
      survivor
          .getDisk()
          .restoreSnapshot(
              disk.withFileFrom(outdated, ViewStore.FILE_NAME)
                  .withFileFrom(outdated, ViewStore.COPY_FILE_NAME));
    }
    network.removeObserver(cluster.getMonitor());
    restart(controllers);
    restart(backup1, backup2);
    awaitResult(cluster.getAdmin().forceRecovery(List.of(primary.getId())));
    reopenAsAdvised();
    runFor(ofSeconds(10));
    assertThat(getBlockedShards()).isEmpty();

    restart(primary);
    runFor(ofSeconds(20));

    assertThat(readDisk(primary)).containsExactly("a", "b");
  }

  @Test
  void diskDropsItsUncommittedRecordAfterARecoveryWithAProof() {
    limitColdRecoveryWait();
    storeUncommitted(List.of("unknown"), backup1, backup2);
    powerOff(primary, backup1, backup2);
    messages.stopDropping();
    restart(backup1, backup2);
    append("b");

    recoverCluster();

    assertThat(getBlockedShards()).isEmpty();
    assertEveryReplicaHolds("a", "b");
  }

  private void appendAloneAndPowerOff() {
    powerOff(backup1, backup2);
    waitForMembers(primary);
    runFor(ofSeconds(2));
    append("b");
    powerOff(primary);
  }

  private void assertKeptUntilAccepted() {
    runFor(ofSeconds(10));
    restart(primary);
    runFor(ofSeconds(20));

    assertThat(readDisk(primary)).containsExactly("a", "b");
    assertThat(getBlockedShards()).singleElement().asString().contains("are lost: " + primary);
    acceptLoss();
    assertThat(getMembers()).contains(primary);
  }
}

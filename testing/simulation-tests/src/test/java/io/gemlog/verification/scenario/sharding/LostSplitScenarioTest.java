package io.gemlog.verification.scenario.sharding;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every controller returns to a disk from before a split. */
final class LostSplitScenarioTest extends SplitScenario {
  private final ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);
  private final List<ClusterNode> members = getMembers(LOGS.getFirst());
  private final ClusterNode spare =
      cluster.getServers().stream()
          .filter(server -> !members.contains(server))
          .findAny()
          .orElseThrow();

  LostSplitScenarioTest() {
    super(/* serverCount= */ 4);
    runFor(ofSeconds(1));
  }

  private void loseSplit() {
    List<Snapshot> oldDisks =
        cluster.getNodes().stream().map(node -> node.getDisk().takeSnapshot()).toList();
    awaitResult(beginSplit(0));
    appendRounds(2);
    powerOff(cluster.getNodes().toArray(ClusterNode[]::new));
    network.removeObserver(cluster.getMonitor());
    for (int index = 0; index < oldDisks.size(); index++) {
      if (!members.contains(cluster.getNodes().get(index))) {
        cluster.getNodes().get(index).getDisk().restoreSnapshot(oldDisks.get(index));
      }
    }
    restart(controllers);
  }

  /** Takes the index of the log beyond that of the members' views. */
  private void restartSpareRepeatedly() {
    for (int count = 0; count < 8; count++) {
      crash(spare);
      restart(spare);
      runFor(ofSeconds(2));
    }
  }

  private void assertSplitServes() {
    appendRounds(1);
    assertEveryRound();
    assertThat(awaitResult(cluster.getAdmin().getStatus()).shardCount()).isEqualTo(2);
  }

  @Test
  void aForcedRecoveryAdoptsTheSplit() {
    loseSplit();
    restart(cluster.getServers().toArray(ClusterNode[]::new));
    runFor(ofSeconds(5));

    awaitResult(cluster.getAdmin().forceRecovery());

    assertSplitServes();
  }

  @Test
  void theControllersRepeatTheSplitThatAnAwaitedViewShows() {
    loseSplit();
    restartSpareRepeatedly();

    restart(cluster.getServers().toArray(ClusterNode[]::new));

    assertSplitServes();
  }

  @Test
  void noSplitTakesTheLostIdWhileAShardIsFrozen() {
    loseSplit();
    restartSpareRepeatedly();

    assertPending(beginSplit(0));
  }
}

package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.replication.ReplicationSettings;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The primary reaches its peers and clients, but no controller. */
final class PrimaryWithoutControllersScenarioTest extends ShardScenario {
  PrimaryWithoutControllersScenarioTest() {
    super(/* serverCount= */ 5, SERVER_SETTINGS.with(ReplicationSettings.HANDOFF_DELAY, "1s"));
    cutLinks(primary, cluster.getControllers());
    runFor(ofSeconds(5));
  }

  @Test
  void replacesDeadBackup() {
    removeBackup2();
    append("b");

    waitUntil(() -> getMembers().size() == 3);

    assertThat(getMembers()).doesNotContain(backup2);
    assertEntries("a", "b");
  }

  @Test
  void drainsThePrimaryBeforeTheRepairDelay() {
    awaitResult(cluster.getAdmin().drain(primary.getId()));
    runFor(ofSeconds(20));

    assertThat(getMembers()).hasSize(3).doesNotContain(primary);
    assertEntries("a");
  }

  @Test
  void rollbackOfTheLastDiskReusesNoEntryNumber() {
    Snapshot oldDisk = primary.getDisk().takeSnapshot();
    append("lost");
    runFor(ofSeconds(2));
    wipe(cluster.getServers().toArray(ClusterNode[]::new));
    primary.getDisk().restoreSnapshot(oldDisk);
    network.healAllLinks();
    restart(cluster.getServers().toArray(ClusterNode[]::new));

    client = createCaller(cluster.getServerAddresses()).client();
    var append = client.append(LOG, encode("new"));
    runFor(ofSeconds(10));

    assertThat(append).isNotCompleted();
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin salvage 0");
  }

  @Test
  void keepsTheTargetsAfterAllMembersHaveStopped() {
    List<Integer> targets = cluster.getMonitor().getShardOf(LOG).targets();

    powerOff(primary, backup1, backup2);
    runFor(ofSeconds(70));

    assertThat(cluster.getMonitor().getShardOf(LOG).targets()).isEqualTo(targets);
  }
}

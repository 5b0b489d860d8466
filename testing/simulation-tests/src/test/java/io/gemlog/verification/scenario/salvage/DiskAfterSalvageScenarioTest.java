package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** A disk returns with commits that lie in a gap below the last record of a salvage. */
final class DiskAfterSalvageScenarioTest extends ShardScenario {
  DiskAfterSalvageScenarioTest() {
    super(/* serverCount= */ 5, SERVER_SETTINGS);
  }

  @Test
  void replicaKeepsItsEntriesUntilTheLossIsAccepted() {
    removeBackup2();

    salvageWithout(backup2);

    assertThat(readDisk(backup2)).containsExactly("a");
    assertReportedUntilAccepted(backup2);
  }

  @Test
  void segmentIsReportedUntilTheLossIsAccepted() {
    removeBackup2();
    append("b");
    runFor(ofSeconds(1));
    ClusterNode witness =
        cluster.getServer(getConfiguration().witnesses().getFirst().member().serverId());
    powerOff(witness);

    salvageWithout(witness);

    assertReportedUntilAccepted(witness);
  }

  @Test
  void witnessThatRestartsAfterTheSalvageIsNotReported() {
    ClusterNode witness = loseAllButTheWitness();
    salvageAsAdvised();
    waitUntil(() -> getConfiguration().isSealed());

    powerOff(witness);
    restart(witness);
    runFor(ofSeconds(30));

    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("witnessed");
    assertThat(getBlockedShards()).isEmpty();
  }

  @Test
  void witnessThatIsDeclaredLostDuringTheSalvageIsReported() {
    ClusterNode witness = loseAllButTheWitness();
    waitForBlockedShard();
    var inventories = messages.select(Inventory.class).from(witness).drop();
    var _ = cluster.getAdmin().salvage(0);
    runFor(ofSeconds(1));

    powerOff(witness);
    inventories.stopDropping();
    declareLost(witness);
    waitUntil(() -> getConfiguration().isSealed());
    restart(witness);
    runFor(ofSeconds(30));

    assertReportedUntilAccepted(witness);
  }

  private ClusterNode loseAllButTheWitness() {
    removeBackup2();
    append("witnessed");
    runFor(ofSeconds(1));
    ClusterNode witness =
        cluster.getServer(getConfiguration().witnesses().getFirst().member().serverId());
    wipe(primary, backup1, backup2);
    restart(primary, backup1, backup2);
    return witness;
  }

  /** Loses both members after a witnessed append, salvages, and then starts {@code absent}. */
  private void salvageWithout(ClusterNode absent) {
    assertThat(append("witnessed").copyCount()).isEqualTo(3);
    runFor(ofSeconds(1));
    wipe(primary, backup1);
    listOtherServers(absent).forEach(this::restart);
    runFor(ofSeconds(5));
    declareLost(absent);
    salvageAsAdvised();
    runFor(ofSeconds(10));
    assertThat(getBlockedShards()).isEmpty();

    restart(absent);
    runFor(ofSeconds(30));
  }

  private void assertReportedUntilAccepted(ClusterNode server) {
    assertThat(getBlockedShards())
        .singleElement()
        .asString()
        .contains("entries are lost: " + server);

    acceptLoss();
    recoverCluster();
    runFor(ofSeconds(5));
    assertThat(getBlockedShards()).isEmpty();
  }
}

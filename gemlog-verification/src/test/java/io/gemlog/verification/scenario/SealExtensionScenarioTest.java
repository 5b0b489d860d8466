package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replicas with different contents that reach the same position beyond a seal. */
final class SealExtensionScenarioTest extends ShardScenario {
  SealExtensionScenarioTest() {
    super(
        /* serverCount= */ 3, SERVER_SETTINGS.with(ReplicationSettings.TRANSFER_PAGE_SIZE, "1KiB"));
  }

  @Test
  void extendersWithEqualCommitPointsAgreeAfterAPartialTransfer() {
    append("makes the commit point durable");
    powerOff(backup1, backup2);
    waitForMembers(primary);
    transferPartOfLargeEntries(backup1);
    wipe(primary);
    restart(primary);
    salvageAsAdvised();

    restart(backup1, backup2);
    waitUntil(() -> getBlockedShards().size() == 2);
    salvageAsAdvised();

    assertThat(readLastEntryNumberOfEachMember().stream().distinct()).hasSize(1);
  }

  @Test
  void extenderAgreesWithAnEarlierSealThatIsOneRecordShorter() {
    sealOneRecordBelowBackup1();
    waitForMembers(backup2, primary);
    powerOff(primary);
    waitForMembers(backup2);
    wipe(backup2);
    restart(backup2);
    salvageAsAdvised();

    restart(primary, backup1);
    waitUntil(() -> getBlockedShards().size() == 2);
    salvageAsAdvised();

    assertThat(readLastEntryNumberOfEachMember()).containsOnly(3L);
  }

  @Test
  void runningExtenderKeepsItsLastRecordAfterAStaleSalvage() {
    var fetches = messages.select(FetchChanges.class).drop();
    sealOneRecordBelowBackup1();
    var salvage = beginStaleSalvage(fetches, backup2);
    assertThat(awaitResult(salvage)).contains("at sequence=0");

    restart(backup1);
    runFor(ofSeconds(5));
    salvageUntilUnblocked();

    assertEveryReplicaHolds("a", "b", "c");
  }

  @Test
  void salvageFromAReplicaThatDroppedItsSealKeepsTheOtherCopy() {
    sealOneRecordBelowBackup1();
    waitForMembers(backup2, primary);
    restart(backup1);
    waitForBlockedShard();
    var fetches = messages.select(FetchChanges.class).drop();
    cutLinks(backup1, List.of(primary, backup2));
    runFor(ofSeconds(3));
    salvageAsAdvised();
    runFor(ofSeconds(1));

    // The status shows two copies of the first seal. The chosen server then drops its copy.
    var salvages = messages.select(Salvage.class).drop();
    var salvage = cluster.getAdmin().salvage(0);
    waitUntil(salvages::wasSent);
    ClusterNode chosen =
        salvages.getSent().getFirst().replicas().stream()
            .map(status -> cluster.getServer(status.server().serverId()))
            .filter(server -> !server.equals(backup1))
            .findFirst()
            .orElseThrow();
    ClusterNode other = chosen.equals(primary) ? backup2 : primary;
    network.healAllLinks();
    cutLinks(other, List.of(chosen, backup1));
    waitUntil(() -> wasLogged("cannot catch up"));
    wipe(backup1);
    restart(backup1);
    runFor(ofSeconds(1));
    network.healAllLinks();
    salvages.stopDropping();
    assertThat(awaitResult(salvage)).contains("sealed from " + chosen);
    fetches.stopDropping();
    salvageUntilUnblocked();

    assertThat(readLastEntryNumberOfEachMember()).containsOnly(2L);
  }

  @Test
  void extenderThatMissedTheSecondSalvageMergesItBeforeTheThird() {
    append("b");
    append("makes the commit point durable");
    removeBackup2();
    append("makes the commit point of backup1 higher");
    powerOff(backup1);
    waitForMembers(primary);
    transferPartOfLargeEntries(backup2);
    wipe(primary);
    restart(primary);
    salvageAsAdvised();
    restart(backup1);
    waitForBlockedShard();
    runFor(ofSeconds(1));
    powerOff(backup1);
    restart(backup2);
    runFor(ofSeconds(5));
    salvageAsAdvised();
    long lastEntryNumber = awaitResult(client.getLastEntryNumber(LOG));

    restart(backup1);
    salvageUntilUnblocked();

    assertThat(readLastEntryNumberOfEachMember()).containsOnly(lastEntryNumber);
  }

  /** Starts {@code learner}, and powers it off again once it has synced a few pages. */
  private void transferPartOfLargeEntries(ClusterNode learner) {
    for (int index = 0; index < 30; index++) {
      append(index + ".".repeat(1_000));
    }
    var pages = messages.select(ChangesResult.class).to(learner);
    restart(learner);
    waitUntil(() -> pages.getSent().size() >= 5);
    pages.drop();
    runFor(ofSeconds(1));
    powerOff(learner);
    pages.stopDropping();
  }

  /** Seals the shard from backup2 with "a" and "b". Backup1 has committed "c" too, and is down. */
  private void sealOneRecordBelowBackup1() {
    append("b");
    removeBackup2();
    append("c");
    append("makes the commit point durable");
    powerOff(backup1);
    waitForMembers(primary);
    wipe(primary);
    restart(primary, backup2);
    salvageAsAdvised();
    assertEntries("a", "b");
  }

  private List<Long> readLastEntryNumberOfEachMember() {
    List<Long> lastEntryNumbers = new ArrayList<>();
    recoverCluster();
    for (ClusterNode survivor : getMembers()) {
      recoverCluster();
      getMembers().stream().filter(member -> !member.equals(survivor)).forEach(this::powerOff);
      waitForMembers(survivor);
      lastEntryNumbers.add(awaitResult(client.getLastEntryNumber(LOG)));
    }
    return lastEntryNumbers;
  }
}

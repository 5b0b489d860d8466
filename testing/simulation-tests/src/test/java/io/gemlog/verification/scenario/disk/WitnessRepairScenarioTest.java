package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.FetchRecords;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.MessageScript;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A corrupt block whose only other copy is divided between a removed member and a witness. */
final class WitnessRepairScenarioTest extends ShardScenario {
  private final List<String> entries = new ArrayList<>(List.of("a"));
  private final MessageScript.Selection<FetchSnapshot> transfers =
      messages.select(FetchSnapshot.class).drop();

  WitnessRepairScenarioTest() {
    super(
        /* serverCount= */ 4,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "64KiB")
            .with(StorageSettings.SCRUB_INTERVAL, "2s"));
  }

  @Test
  void soleMemberRepairsWhileAppendsContinue() {
    appendEntries(1);
    removeBackup2();
    damageFirstBlockAndLoseOtherMember(primary, backup1);

    for (int count = 0; count < 1_000; count++) {
      client.append("other", encode("data"));
      runFor(ofMillis(10));
    }

    assertRepaired();
  }

  @Test
  void repairOmitsTheReplacedRecordsOfAFormerPrimary() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    failOver(backup1);
    damageFirstBlockAndLoseOtherMember(backup1, backup2);

    runFor(ofSeconds(10));

    assertRepaired();
  }

  @Test
  void statusAdvisesGivingUpTheDiskIfTheOthersCanRecoverEveryEntry() {
    var fetches = messages.select(FetchRecords.class).drop();
    removeBackup2();
    damageFirstBlockAndLoseOtherMember(primary, backup1);

    assertThat(waitForBlockedShard().command()).endsWith("declare-lost " + primary);

    powerOff(primary);
    fetches.stopDropping();
    declareLost(primary);
    assertEntries(entries.toArray(String[]::new));
  }

  private void damageFirstBlockAndLoseOtherMember(ClusterNode damaged, ClusterNode lost) {
    appendEntries(40);
    runFor(ofSeconds(1));
    wipe(lost);
    assertThat(listRuns(damaged)).hasSize(1);
    damaged.getDisk().flipBit(listRuns(damaged).getFirst(), /* bitIndex= */ 1_000);
    waitForMembers(damaged);
    transfers.stopDropping();
    restart(primary, backup1, backup2);
  }

  private void appendEntries(int count) {
    for (int index = 0; index < count; index++) {
      entries.add(Incompressible.createText(entries.size(), 1_100));
      append(entries.getLast());
    }
  }

  private void assertRepaired() {
    assertThat(getMembers()).hasSize(3);
    assertEveryReplicaHolds(entries.toArray(String[]::new));
  }
}

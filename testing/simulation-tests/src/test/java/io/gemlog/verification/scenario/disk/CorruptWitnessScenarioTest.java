package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.durability.DiskImage;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The scrub of a witness finds a corrupt block, while the members are intact. */
final class CorruptWitnessScenarioTest extends ShardScenario {
  private final List<String> entries = new ArrayList<>(List.of("a"));
  private final ClusterNode witness;

  CorruptWitnessScenarioTest() {
    super(
        /* serverCount= */ 5,
        SERVER_SETTINGS
            .with(ReplicationSettings.HANDOFF_DELAY, "2s")
            .with(ReplicationSettings.TRANSFER_PAGE_SIZE, "2KiB")
            .with(StorageSettings.SCRUB_INTERVAL, "2s")
            .with(StorageSettings.MEMTABLE_SIZE, "64KiB"));
    removeBackup2();
    appendEntries(100);
    runFor(ofSeconds(1));
    witness = cluster.getServer(getConfiguration().witnesses().getFirst().member().serverId());
  }

  @Test
  void entriesSurviveTheLossOfBothMembers() {
    var snapshots = messages.select(FetchSnapshot.class);
    corruptSegment();
    runFor(ofSeconds(10));
    appendEntries(100);

    assertThat(snapshots.getSent()).hasSize(1);
    assertEntriesSurviveWithoutMembers();
  }

  @Test
  void repairCompletesWhileAppendsContinue() {
    corruptSegment();
    for (int count = 0; count < 200; count++) {
      appendEntries(1);
      runFor(ofMillis(50));
    }

    assertEntriesSurviveWithoutMembers();
  }

  @Test
  void formerWitnessResumesAnInterruptedRepair() {
    var pages = messages.select(ChangesResult.class).to(witness);
    corruptSegment();
    waitUntil(() -> pages.getSent().size() >= 10);
    powerOff(witness);
    appendEntries(10);
    restart(witness);
    runFor(ofSeconds(10));

    assertThat(getConfiguration().findWitness(witness.getId())).isNull();
    assertEntriesSurviveWithoutMembers();
  }

  @Test
  void repairWaitsWhileTheDiskIsLow() {
    var pages = messages.select(ChangesResult.class).to(witness);
    witness.getDisk().setCapacityBytes(400 << 20);
    runFor(ofSeconds(2));
    corruptSegment();
    runFor(ofSeconds(6));
    assertThat(pages.wasSent()).isFalse();

    witness.getDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    runFor(ofSeconds(6));
    assertEntriesSurviveWithoutMembers();
  }

  @Test
  void corruptBlockOfTheWitnessCopyIsRepairedToo() {
    corruptRuns(copyShardToWitness());
    runFor(ofSeconds(10));

    assertEntriesSurviveWithoutMembers();
  }

  @Test
  void witnessCopyIsRepairedWhileAppendsContinue() {
    corruptRuns(copyShardToWitness());
    for (int count = 0; count < 200; count++) {
      appendEntries(1);
      runFor(ofMillis(50));
    }

    assertEntriesSurviveWithoutMembers();
  }

  /** The members may omit the block's entries, because of a delete that the copy lacks. */
  @Test
  void corruptBlockOfTheWitnessCopyStaysUntilTheCopyHasCaughtUp() {
    List<String> runs = copyShardToWitness();
    awaitResult(client.delete(LOG));
    var snapshots = messages.select(FetchSnapshot.class).drop();
    corruptRuns(runs);
    runFor(ofSeconds(20));
    assertThat(snapshots.wasSent()).isTrue();
    assertThat(wasLogged("Repairing chunkCount=")).isFalse();

    snapshots.stopDropping();
    runFor(ofSeconds(20));

    assertThat(wasLogged("Repairing chunkCount=")).isTrue();
    ShardStorage copy = DiskImage.open(witness).orElseThrow().openReplica(0);
    assertThat(copy.getLogState(LogName.of(LOG)).exists()).isFalse();
  }

  /** Returns the runs of the copy. */
  private List<String> copyShardToWitness() {
    List<String> segmentRuns = listRuns(witness);
    corruptSegment();
    runFor(ofSeconds(10));
    return listRuns(witness).stream().filter(run -> !segmentRuns.contains(run)).toList();
  }

  private void corruptRuns(List<String> runs) {
    assertThat(runs).isNotEmpty();
    runs.forEach(run -> witness.getDisk().flipBit(run, /* bitIndex= */ 4_000));
  }

  private void corruptSegment() {
    witness.getDisk().flipBit(listRuns(witness).getFirst(), /* bitIndex= */ 4_000);
  }

  private void appendEntries(int count) {
    for (int index = 0; index < count; index++) {
      entries.add(Incompressible.createText(entries.size(), 1_000));
      append(entries.getLast());
    }
  }

  private void assertEntriesSurviveWithoutMembers() {
    assertThat(getMembers()).containsExactly(primary, backup1);
    assertThat(getConfiguration().targets()).doesNotContain(witness.getId());
    wipe(primary, backup1);
    restart(primary, backup1, backup2);
    runFor(ofSeconds(20));

    assertThat(getBlockedShards()).isEmpty();
    assertEveryReplicaHolds(entries.toArray(String[]::new));
  }
}

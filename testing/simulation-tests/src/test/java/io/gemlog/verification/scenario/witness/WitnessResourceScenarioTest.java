package io.gemlog.verification.scenario.witness;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.RecordsResult;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import io.gemlog.verification.scenario.disk.FullDiskScenarioTest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only spare server is a witness at the limits of its disk and of a record's size. */
final class WitnessResourceScenarioTest extends ShardScenario {
  private static final int CAPACITY_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 10_000;

  private final ClusterNode spare = listSpareServers().getFirst();

  WitnessResourceScenarioTest() {
    super(/* serverCount= */ 4, FullDiskScenarioTest.SETTINGS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shardContinuesWithoutAWitnessThatHasFilledItsDisk(int memberCount) {
    spare.getDisk().setCapacityBytes(CAPACITY_BYTES);
    runFor(ofSeconds(2));
    messages.select(SnapshotResult.class).drop();
    getMembers().stream().skip(memberCount).forEach(this::powerOff);
    assertThat(append("b").copyCount()).isEqualTo(memberCount + 1);

    for (int count = 0; count < CAPACITY_BYTES / ENTRY_BYTES; count++) {
      awaitResult(client.append("bulk", Incompressible.createBytes(count, ENTRY_BYTES)));
      awaitResult(client.delete("bulk"));
    }

    assertThat(append("c").copyCount()).isEqualTo(memberCount);
    var proposals = selectProposals(primary);
    runFor(ofSeconds(5));
    assertThat(proposals.getSent()).isEmpty();
  }

  @Test
  void largestBatchesAreRecoveredFromARestartedWitness() {
    List<byte[]> batch =
        Collections.nCopies(
            Limits.MAX_BATCH_ENTRIES, new byte[Limits.MAX_BATCH_BYTES / Limits.MAX_BATCH_ENTRIES]);
    removeBackup2();
    awaitResult(client.appendBatch(LOG, batch));
    assertThat(awaitResult(client.append(LOG, new byte[Limits.MAX_ENTRY_BYTES])).copyCount())
        .isEqualTo(3);

    powerOff(spare);
    wipe(primary, backup1);
    recoverFromLastDisk();

    Entry last = awaitResult(client.readLast(LOG, 1)).entries().getFirst();
    assertThat(last.number()).isEqualTo(batch.size() + 2);
    assertThat(last.data()).hasSize(Limits.MAX_ENTRY_BYTES);
  }

  @Test
  void recoveryWaitsForSpaceToCopyASegment() {
    removeBackup2();
    int entryCount = 2 * CAPACITY_BYTES / ENTRY_BYTES;
    for (int count = 0; count < entryCount; count++) {
      awaitResult(client.append(LOG, Incompressible.createBytes(count, ENTRY_BYTES)));
    }
    wipe(primary, backup1);
    backup2.getDisk().setCapacityBytes(CAPACITY_BYTES);
    var pages = messages.select(RecordsResult.class).to(backup2);
    restart(backup2);
    waitUntil(pages::wasSent);
    var registrations = messages.select(Register.class);

    runFor(ofSeconds(20));

    assertThat(getConfiguration().isFenced()).isTrue();
    assertThat(backup2.getMachine().isRunning()).isTrue();
    assertThat(registrations.getSent()).isEmpty();
    backup2.getDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    assertThat(append("n").lastEntryNumber()).isEqualTo(entryCount + 2);
  }

  @Test
  void witnessAsksForNoRestartBeforeItsFirstSync() {
    var acknowledgments = messages.select(Acknowledge.class).from(spare);
    spare.getDisk().stall(Duration.ofMillis(100));
    backup2.setDowntime(Duration.ofDays(1));
    backup2.getMachine().crash();
    var records = messages.select(Replicate.class).to(spare).drop();
    client.append(LOG, encode("b"));
    waitUntil(records::wasSent);
    records.stopDropping();

    assertThat(append("c").copyCount()).isEqualTo(3);

    assertThat(acknowledgments.getSent()).allMatch(sent -> sent.durableSequence() >= 0);
  }

  @Test
  void segmentIsDroppedWhenAChangeOfTargetsRestoresFullStrength() {
    messages.select(SnapshotResult.class).to(spare).drop();
    awaitResult(cluster.getAdmin().drain(backup2.getId()));
    waitUntil(() -> getConfiguration().targets().contains(spare.getId()));
    powerOff(backup1);
    append("b");
    restart(backup1);
    waitForMembers(primary, backup2, backup1);

    awaitResult(cluster.getAdmin().undrain(backup2.getId()));
    waitUntil(() -> getConfiguration().getLearners().isEmpty());

    awaitResult(cluster.getAdmin().eraseRemovedData(List.of(spare.getId()), ofSeconds(30)));
    assertThat(getConfiguration().involvesServer(spare.getId())).isFalse();
  }

  @Test
  void removedReplicaTakesOverFromAMemberWithAStalledDisk() {
    var snapshots = messages.select(SnapshotResult.class).drop();
    powerOff(backup1, backup2);
    append("b");
    restart(backup1, backup2);
    runFor(ofSeconds(5));

    primary.getDisk().stall(Duration.ofHours(1));

    assertThat(append("c").lastEntryNumber()).isEqualTo(3);
    snapshots.stopDropping();
    assertEntries("a", "b", "c");
  }
}

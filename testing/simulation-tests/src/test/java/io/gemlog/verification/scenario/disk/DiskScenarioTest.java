package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.simulation.SimulatedDisk.SyncFailure;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Published failures caused by power loss, corruption, failed syncs and stalled disks. */
final class DiskScenarioTest extends ShardScenario {
  private final List<String> entries = new ArrayList<>(List.of("a"));

  DiskScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(StorageSettings.WAL_SEGMENT_SIZE, "4KiB")
            .with(StorageSettings.MEMTABLE_SIZE, "32KiB"));
  }

  /** NATS #7564, Elasticsearch #43205: replicas report records that they have not synced. */
  @Test
  void backupsAcknowledgeOnlySyncedRecords() {
    backup1.getDisk().stall(ofMillis(1_500));
    backup2.getDisk().stall(ofMillis(1_500));
    var acknowledgments = messages.select(Acknowledge.class);
    PendingAppend append = beginAppend(caller, "n");
    assertPending(append.future());
    assertThat(isAcknowledged(acknowledgments, append)).isFalse();

    assertEntryNumber(append.future(), 2);
    powerOff(primary, backup1, backup2);

    assertEveryReplicaHolds("a", "n");
  }

  /** NATS #7549: a replica discards a range with a flipped bit, and then leads. */
  @Test
  void corruptReplicaRepairsItselfAndServesNoGap() {
    appendLargeEntries(80);
    runFor(ofSeconds(1));
    powerOff(backup1);
    String run = listRuns(backup1).getFirst();
    backup1.getDisk().flipBit(run, backup1.getDisk().getFileSize(run) / 4 * Byte.SIZE);
    restart(backup1);
    waitForMembers(primary, backup2, backup1);

    failOver(backup1);

    assertEntries(entries.toArray(String[]::new));
    assertThat(wasLogged("DamageRepair: Repair")).isTrue();
    assertEveryReplicaHolds(entries.toArray(String[]::new));
  }

  /** NATS #7556: a member with a corrupt snapshot leads, and the servers delete their data. */
  @Test
  void corruptControllerCannotLeadBeforeRepair() {
    ClusterNode corrupt = findController(ControllerRole.LEADER);
    cluster.getControllers().forEach(this::powerOff);
    corrupt.getDisk().flipBit("raft.log", /* bitIndex= */ 20 * Byte.SIZE);
    var announcements = messages.select(Leadership.class);

    restart(corrupt);
    runFor(ofSeconds(10));

    assertThat(corrupt.getDisk().listFiles()).contains("raft.log.corrupt");
    assertThat(announcements.getSent()).isEmpty();
    assertThat(append("n").copyCount()).isEqualTo(3);
    assertEveryReplicaHolds("a", "n");
  }

  /** PostgreSQL's fsyncgate: a retried sync succeeds although the kernel has dropped the write. */
  @ParameterizedTest
  @EnumSource(SyncFailure.class)
  void backupStopsAtFailedSyncAndRejoinsWithDurableData(SyncFailure failure) {
    SimulatedProcess failing = backup1.getMachine().getProcess();
    backup1.getDisk().failNextSync(failure);
    var acknowledgments = messages.select(Acknowledge.class).from(backup1);
    PendingAppend append = beginAppend(caller, "n");
    waitUntil(() -> failing.getFailure() != null);
    assertThat(isAcknowledged(acknowledgments, append)).isFalse();
    assertThat(awaitResult(append.future()).copyCount()).isEqualTo(2);

    waitForMembers(primary, backup2, backup1);
    powerOff(backup1);
    wipe(primary, backup2);
    recoverFromLastDisk();

    assertEveryReplicaHolds("a", "n");
  }

  /** KIP-501, KAFKA-15046: a primary blames its backups for the stall of its own disk. */
  @Test
  void stalledPrimaryIsReplacedAndBackupsRemain() {
    var blame = selectProposals(primary);
    primary.getDisk().stall(ofSeconds(30));

    var append = client.withTimeout(ofSeconds(2)).append(LOG, encode("n"));

    assertEntryNumber(append, 2);
    assertThat(getMembers()).containsExactlyInAnyOrder(backup1, backup2);
    assertThat(blame.getSent()).isEmpty();
    powerOff(primary);
    assertEntries("a", "n");
  }

  private void appendLargeEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      entries.add(entries.size() + Incompressible.createText(entries.size(), 1_000));
      append(entries.getLast());
    }
  }
}

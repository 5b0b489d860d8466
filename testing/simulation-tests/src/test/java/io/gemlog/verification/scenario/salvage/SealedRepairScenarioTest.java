package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogState;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Damaged replicas before and after a salvage. */
final class SealedRepairScenarioTest extends ShardScenario {
  private static final List<String> LOGS =
      IntStream.range(0, 40).mapToObj(index -> "log/" + index).toList();
  private static final int TRANSFERRED_PAGE_COUNT = 25;

  SealedRepairScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "32KiB")
            .with(StorageSettings.COMPACTION_FAN_IN, 2)
            .with(StorageSettings.SCRUB_INTERVAL, "2s")
            .with(StorageSettings.RECLAIM_INTERVAL, "1s")
            .with(ReplicationSettings.TRANSFER_PAGE_SIZE, "1KiB"));
  }

  @Test
  void memberRepairsChangesBeyondTheTailFromAnotherMember() {
    interruptTransfer();
    salvageAsAdvised();
    List<List<String>> sealed = readEveryLog();
    assertThat(sealed).map(List::size).contains(1, 2);
    waitForMembers(backup2, primary);

    damageEveryRun(backup2);
    runFor(ofSeconds(15));

    assertThat(readEveryLog()).isEqualTo(sealed);
  }

  @Test
  void repairFromALongerReplicaAddsNothingToLaterCopies() {
    interruptTransfer();
    damageEveryRun(backup2);
    salvageAsAdvised();
    List<LogState> sealed = readSurvivingStates();
    assertThat(sealed).map(LogState::lastEntryNumber).contains(1L, 2L);

    restart(backup1);
    waitForMembers(backup2, primary);
    failOver(primary);

    assertThat(wasLogged("Repairing")).isTrue();
    assertThat(readSurvivingStates()).isEqualTo(sealed);
  }

  /** A repair from the primary would omit trimmed entries that the lagging replica still lists. */
  @Test
  void membersAgreeAfterADamagedReplicaMissedATrimThatIsLost() {
    appendToEveryLog("x".repeat(2_000));
    appendToEveryLog("second");
    runFor(ofSeconds(1));
    powerOff(backup1, backup2);
    LOGS.forEach(log -> awaitResult(client.trim(log, 2)));
    runFor(ofSeconds(10));
    damageEveryRun(backup1);
    var snapshots = messages.select(SnapshotResult.class).drop();
    restart(backup1);
    runFor(ofSeconds(10));
    wipe(primary);
    snapshots.stopDropping();
    restart(primary, backup2);

    salvageAsAdvised();

    forEachSoleMember(() -> assertThat(readEveryLog()).map(List::size).containsOnly(2));
  }

  /** Leaves backup2 with part of the second entries. Backup1 has all, and is declared lost. */
  private void interruptTransfer() {
    appendToEveryLog("first");
    append("makes the commit point durable");
    removeBackup2();
    appendToEveryLog("x".repeat(2_000));
    append("makes the commit point durable");
    powerOff(backup1);
    waitForMembers(primary);
    transferPages(backup2, TRANSFERRED_PAGE_COUNT);
    wipe(primary);
    restart(primary, backup2);
    declareLost(backup1);
  }

  private static void damageEveryRun(ClusterNode server) {
    listRuns(server).forEach(run -> server.getDisk().flipBit(run, /* bitIndex= */ 1_000));
  }

  private void appendToEveryLog(String data) {
    LOGS.forEach(log -> awaitResult(client.append(log, encode(data))));
  }

  private List<List<String>> readEveryLog() {
    return LOGS.stream().map(log -> decode(readSurvivingEntries(log))).toList();
  }

  private List<LogState> readSurvivingStates() {
    return LOGS.stream().map(log -> awaitSurvivingSlice(client.readLast(log, 0)).state()).toList();
  }
}

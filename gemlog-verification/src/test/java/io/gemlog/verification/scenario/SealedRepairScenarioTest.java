package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Damage in a shard that was sealed during a transfer, and so has changes beyond its tail. */
final class SealedRepairScenarioTest extends ShardScenario {
  private static final List<String> LOGS =
      IntStream.range(0, 40).mapToObj(index -> "log/" + index).toList();
  private static final int TRANSFERRED_PAGE_COUNT = 25;

  private List<Long> sealedLastEntryNumbers = List.of();

  SealedRepairScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "32KiB")
            .with(StorageSettings.COMPACTION_FAN_IN, 2)
            .with(StorageSettings.SCRUB_INTERVAL, "2s")
            .with(ReplicationSettings.TRANSFER_PAGE_SIZE, "1KiB"));
  }

  /** Leaves backup2 with part of the second entries, and backup1 down with all of them. */
  @BeforeEach
  void interruptTransfer() {
    appendToEveryLog("first");
    append("makes the commit point durable");
    removeBackup2();
    appendToEveryLog("x".repeat(2000));
    append("makes the commit point durable");
    powerOff(backup1);
    waitForMembers(primary);
    var pages = messages.select(ChangesResult.class).to(backup2);
    restart(backup2);
    waitUntil(() -> pages.getSent().size() >= TRANSFERRED_PAGE_COUNT);
    wipe(primary);
    restart(primary);
  }

  @Test
  void memberRepairsChangesBeyondTheTailFromAnotherMember() {
    sealShard();
    waitForMembers(backup2, primary);

    damageEveryRun(backup2);
    runFor(ofSeconds(15));

    assertThat(LOGS.stream().map(log -> awaitResult(client.read(log, 1, 2)).entries().size()))
        .isEqualTo(sealedLastEntryNumbers.stream().map(Long::intValue).toList());
  }

  @Test
  void repairFromALongerReplicaAddsNothingToLaterCopies() {
    runFor(ofSeconds(1));
    damageEveryRun(backup2);
    sealShard();

    restart(backup1);
    waitForMembers(backup2, primary);
    failOver(primary);

    assertThat(wasLogged("Repairing")).isTrue();
    assertThat(getLastEntryNumbers()).isEqualTo(sealedLastEntryNumbers);
  }

  private static void damageEveryRun(ClusterNode server) {
    listRuns(server).forEach(run -> server.getDisk().flipBit(run, /* bitIndex= */ 1_000));
  }

  private void sealShard() {
    salvageAsAdvised();
    sealedLastEntryNumbers = getLastEntryNumbers();
    assertThat(sealedLastEntryNumbers).contains(1L, 2L);
  }

  private void appendToEveryLog(String data) {
    LOGS.forEach(log -> awaitResult(client.append(log, encode(data))));
  }

  private List<Long> getLastEntryNumbers() {
    return LOGS.stream().map(log -> awaitResult(client.getLastEntryNumber(log))).toList();
  }
}

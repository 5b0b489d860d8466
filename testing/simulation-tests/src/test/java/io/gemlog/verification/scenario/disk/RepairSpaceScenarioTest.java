package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.message.PeerMessage.Commit;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The range of a chunk that a transfer wrote can include most changes of its shard. */
final class RepairSpaceScenarioTest extends ShardScenario {
  private static final int LOG_COUNT = 100;
  private static final int ENTRY_COUNT = 10;

  RepairSpaceScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "64KiB")
            .with(StorageSettings.BLOCK_SIZE, "4KiB")
            .with(StorageSettings.COMPACTION_FAN_IN, 100)
            .with(StorageSettings.SCRUB_INTERVAL, "2s")
            .with(ReplicationSettings.TRANSFER_PAGE_SIZE, "8KiB"));
  }

  /** Damage in the first block makes a peer supply the whole range. Otherwise most is local. */
  @ParameterizedTest
  @ValueSource(ints = {100, 20_000})
  void repairStoresOnlyTheChangesOfTheDamagedChunk(int damagedOffset) {
    transferShardToBackup2();
    long initialRunBytes = getRunBytes();

    damageNewestRun(damagedOffset);
    runFor(ofSeconds(10));

    assertThat(wasLogged("Repairing")).isTrue();
    assertThat(getRunBytes()).isLessThan(initialRunBytes * 5 / 4);
    assertBackup2HoldsEveryEntry();
  }

  /** The chunk ends with a record that the other replicas hold, but have not committed. */
  @Test
  void repairFromSeveralIntervalsStoresOnlyTheChangesOfTheDamagedChunk() {
    transferShardToBackup2();
    messages.select(Commit.class).drop();
    awaitResult(client.append(getLastLogInKeyOrder(), encode("last")));
    powerOff(primary, backup1);
    waitForMembers(backup2);
    runFor(ofSeconds(1));
    // The start flushes the memtable.
    powerOff(backup2);
    restart(backup2);
    runFor(ofSeconds(5));
    messages.stopDropping();
    long initialRunBytes = getRunBytes();

    damageNewestRun(/* offset= */ 100);
    var snapshots = messages.select(FetchSnapshot.class).drop();
    restart(primary, backup1);
    runFor(ofSeconds(15));

    assertThat(wasLogged("Several replicas and segments supplied the repair")).isTrue();
    assertThat(getRunBytes()).isLessThan(initialRunBytes * 5 / 4);
    snapshots.stopDropping();
    assertBackup2HoldsEveryEntry();
  }

  /** Each repair meets the damage of the other runs, which no query may have found yet. */
  @Test
  void repairsOfEveryRunStoreEachChangeOnceAndFreeTheRetiredChunks() {
    transferShardToBackup2();
    long initialRunBytes = getRunBytes();

    listRuns(backup2).forEach(run -> backup2.getDisk().flipBit(run, 8 * 100));
    for (int step = 0; step < 700; step++) {
      runFor(ofMillis(100));
      assertThat(getRunBytes()).isLessThan(initialRunBytes * 9 / 4);
    }

    assertThat(getRunBytes()).isLessThan(initialRunBytes * 5 / 4);
    assertBackup2HoldsEveryEntry();
  }

  private static String getLastLogInKeyOrder() {
    return IntStream.range(0, LOG_COUNT)
        .mapToObj(index -> "log/" + index)
        .max(Comparator.comparing(LogName::of))
        .orElseThrow();
  }

  private void transferShardToBackup2() {
    for (int index = 0; index < LOG_COUNT * ENTRY_COUNT; index++) {
      awaitResult(client.append("log/" + index % LOG_COUNT, createPayload(index)));
    }
    removeBackup2();
    wipe(backup2);
    restart(backup2);
    waitUntil(() -> getMembers().contains(backup2));
    runFor(ofSeconds(5));
  }

  private void damageNewestRun(int offset) {
    String newestRun =
        listRuns(backup2).stream()
            .filter(run -> backup2.getDisk().getFileSize(run) > 30_000)
            .max(Comparator.comparingInt(run -> Integer.parseInt(run.substring("run-".length()))))
            .orElseThrow();

    backup2.getDisk().flipBit(newestRun, 8L * offset);
  }

  private void assertBackup2HoldsEveryEntry() {
    powerOff(primary, backup1);
    waitForMembers(backup2);
    for (int log = 0; log < LOG_COUNT; log++) {
      var entries = awaitResult(client.read("log/" + log, 1, ENTRY_COUNT)).entries();
      for (int index = 0; index < ENTRY_COUNT; index++) {
        assertThat(entries.get(index).data()).isEqualTo(createPayload(index * LOG_COUNT + log));
      }
    }
  }

  private long getRunBytes() {
    return listRuns(backup2).stream().mapToLong(backup2.getDisk()::getFileSize).sum();
  }

  private static byte[] createPayload(int seed) {
    byte[] payload = new byte[1_000];
    new SplittableRandom(seed).nextBytes(payload);
    return payload;
  }
}

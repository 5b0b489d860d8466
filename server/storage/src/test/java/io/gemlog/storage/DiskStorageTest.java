package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.wal.BatchHeader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskStorageTest {
  private static final LogName NAME = LogName.of("doc/1");
  private static final LogName OTHER_NAME = LogName.of("doc/2");

  private final StorageFixture fixture =
      new StorageFixture(
          1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.SCRUB_INTERVAL, "2s"));

  @Test
  void oneSyncCoversAllShardsAndACommitStartsNone() {
    for (int number = 0; number < 3; number++) {
      ShardStorage shard = fixture.storage.openShard(number);
      shard.appendRecord(StorageFixture.createAppend(shard, NAME, new byte[1]));
    }
    fixture.runBackgroundWork();
    fixture.storage.openShard(0).commitNextRecord();
    fixture.runBackgroundWork();
    assertThat(fixture.durableEvents).containsExactly(0, 1, 2);
    assertThat(fixture.storage.getDurableLogPosition()).isEqualTo(BatchHeader.PAGE_BYTES);
  }

  @Test
  void tailIsReadSynchronouslyAfterAFlush() {
    fixture.appendEntries(0, NAME, 5);
    while (fixture.getRunBytes() == 0) {
      fixture.appendEntries(0, OTHER_NAME, 20);
    }
    fixture.runBackgroundWork();
    CompletableFuture<List<Entry>> read =
        StorageFixture.startQuery(
            c -> fixture.storage.openShard(0).readEntries(NAME, 2, 5, 9999, c));
    assertThat(read.getNow(List.of())).extracting(Entry::number).containsExactly(2L, 3L, 4L, 5L);
  }

  @Test
  void uncommittedSuffixPinsNoSegment() {
    ShardStorage stalled = fixture.storage.openShard(1);
    stalled.appendRecord(StorageFixture.createAppend(stalled, NAME, new byte[1]));
    fixture.appendEntries(0, NAME, 5000);
    assertThat(fixture.listFiles(DataDirectory.WAL_PREFIX)).hasSizeLessThan(12);
    assertThat(fixture.listFiles(DataDirectory.RUN_PREFIX)).hasSizeLessThan(12);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.storage.openShard(1).getLastSequence()).isEqualTo(1);
    assertThat(fixture.storage.openShard(1).getCommitSequence()).isZero();
    fixture.assertEntries(0, NAME, 1, 5000);
  }

  @Test
  void trimAndDropFreeSpaceOnAnIdleServer() {
    fixture.appendEntries(0, NAME, 2000);
    fixture.runBackgroundWork();
    long fullBytes = fixture.getRunBytes();
    fixture.commitReset(NAME, new LogState(true, 1901, 2000, LogProperties.EMPTY));
    fixture.runBackgroundWork();
    assertThat(fixture.getRunBytes()).isLessThan(fullBytes / 10);
    fixture.assertEntries(0, NAME, 1901, 2000);

    fixture.storage.dropShard(0);
    fixture.runBackgroundWork();
    assertThat(fixture.getRunBytes()).isZero();
  }

  @Test
  void queryOfADroppedShardIsUnavailable() {
    fixture.appendEntries(0, NAME, 1);
    CompletableFuture<List<LogName>> listing =
        StorageFixture.startQuery(c -> fixture.storage.openShard(0).listLogs("", null, 1, c));
    fixture.storage.dropShard(0);
    fixture.waitUntil(listing::isDone);
    assertThat(listing.exceptionNow()).hasMessage("the shard was dropped");
  }

  @Test
  void listingSkipsDeletedLogsAndOtherPrefixes() {
    List<LogName> names =
        IntStream.range(0, 400).mapToObj(index -> LogName.of("doc/" + index)).sorted().toList();
    names.forEach(name -> fixture.appendEntries(0, name, 1));
    fixture.appendEntries(0, LogName.of("other"), 1);
    for (LogName name : names.subList(2, 390)) {
      fixture.commitReset(name, new LogState(false, 2, 1, LogProperties.EMPTY));
    }
    ShardStorage shard = fixture.storage.openShard(0);
    assertThat(fixture.<List<LogName>>runQuery(c -> shard.listLogs("doc/", names.get(0), 3, c)))
        .containsExactly(names.get(1), names.get(390), names.get(391));
    assertThat(fixture.<List<LogName>>runQuery(c -> shard.listLogs("ot", null, 3, c)))
        .containsExactly(LogName.of("other"));
  }

  @Test
  void scrubFindsDamageThatSurvivesCompactionUntilRepaired() {
    StorageFixture source = new StorageFixture();
    source.appendEntries(0, NAME, 2200);
    fixture.appendEntries(0, NAME, 200);
    fixture.runBackgroundWork();
    fixture.disk.flipBit(fixture.listFiles(DataDirectory.RUN_PREFIX).getFirst(), 400);
    fixture.waitUntil(() -> !fixture.damageEvents.isEmpty());
    fixture.appendEntries(0, NAME, 2000);
    fixture.restartAfterPowerLoss();
    assertThatThrownBy(() -> fixture.assertEntries(0, NAME, 1, 2200))
        .hasMessageContaining("checksum mismatch");
    fixture.assertEntries(0, NAME, 300, 2200);

    var damaged = fixture.storage.openShard(0).getDamagedRanges().getFirst();
    ChangeRange range = damaged.range();
    ChangePage page =
        source.runQuery(c -> source.storage.openShard(0).readChanges(range, 1 << 30, c));
    fixture
        .storage
        .openShard(0)
        .repairRange(new ShardStorage.DamagedRange(new ChunkId("removed", 0), range), List.of());
    assertThat(fixture.storage.openShard(0).getDamagedRanges()).contains(damaged);
    fixture.storage.openShard(0).repairRange(damaged, page.changes());
    fixture.assertEntries(0, NAME, 1, 2200);
    fixture.runBackgroundWork();
    fixture.restartAfterPowerLoss();
    fixture.assertEntries(0, NAME, 1, 2200);
  }

  @Test
  void stalledDiskShowsAsStallAndOverload() {
    fixture.disk.stall(Duration.ofSeconds(3));
    ShardStorage shard = fixture.storage.openShard(0);
    for (int index = 0; index < 2; index++) {
      shard.appendRecord(StorageFixture.createAppend(shard, NAME, new byte[30_000]));
      shard.commitNextRecord();
      fixture.runBackgroundWork();
    }
    assertThat(fixture.storage.getStallNanos()).isGreaterThan(1_000_000_000);
    assertThat(fixture.storage.isOverloaded()).isTrue();
    fixture.sync();
    fixture.runBackgroundWork();
    assertThat(fixture.storage.getStallNanos()).isZero();
    assertThat(fixture.storage.isOverloaded()).isFalse();
  }

  @Test
  void smallCheckpointDuringAFlushIsNoOverload() {
    StorageFixture fixture =
        new StorageFixture(
            1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.RECLAIM_INTERVAL, "1ms"));
    ShardStorage shard = fixture.storage.openShard(0);
    shard.appendRecord(StorageFixture.createAppend(shard, NAME, new byte[17_000]));
    fixture.sync();
    fixture.disk.stall(Duration.ofSeconds(1));
    shard.commitNextRecord();
    fixture.simulation.runFor(Duration.ofMillis(1));
    fixture.storage.dropShard(1);
    fixture.simulation.runFor(Duration.ofMillis(998));
    for (int step = 0; step < 1_000; step++) {
      assertThat(fixture.storage.isOverloaded()).isFalse();
      fixture.simulation.runFor(Duration.ofNanos(20_000));
    }
  }

  @Test
  void reportsExpiringLogsAfterARestart() {
    fixture.appendEntries(0, NAME, 1);
    ShardStorage shard = fixture.storage.openShard(0);
    assertThat(shard.hasExpiringLogs()).isFalse();
    LogProperties properties = LogProperties.of(Map.of("ttl-seconds", "5"));
    shard.appendRecord(
        new ShardRecord(
            1, 2, null, new LogChange.Append(NAME, 2, 7, EntryBatch.EMPTY, properties)));
    shard.commitNextRecord();
    assertThat(shard.hasExpiringLogs()).isTrue();
    fixture.sync();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.storage.openShard(0).hasExpiringLogs()).isTrue();
  }

  @Test
  void commitBeforeATransferPageIsReplayedBeforeIt() {
    ShardStorage shard = fixture.storage.openShard(0);
    shard.appendRecord(StorageFixture.createAppend(shard, NAME, new byte[] {1}));
    shard.beginTransfer(new ShardSnapshot(new Position(1, 2), new ClientSessions().encode()));
    shard.commitNextRecord();
    LogChange second =
        (LogChange) StorageFixture.createAppend(shard, NAME, new byte[] {2}).change();
    shard.addTransferPage(new ChangePage(List.of(new StoredChange(2, second)), true));
    fixture.sync();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.storage.openShard(0).getLogState(NAME))
        .isEqualTo(new LogState(true, 1, 2, LogProperties.EMPTY));
  }
}

package io.gemlog.storage.scrub;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.storage.ReadCounter;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.DataDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubberTest {
  private static final Duration UPTIME = Duration.ofSeconds(5);
  private static final int MAX_RESTART_COUNT = 200;

  /** The uptime is shorter than the interval in the first case, and than a pass in the second. */
  @ParameterizedTest
  @CsvSource({"30s, 8MiB", "1s, 4KiB"})
  void serverThatRestartsOftenFindsDamageInItsNewestRun(String interval, String rate) {
    StorageFixture fixture =
        new StorageFixture(
            1,
            StorageFixture.SMALL_SETTINGS
                .with(StorageSettings.SCRUB_INTERVAL, interval)
                .with(StorageSettings.SCRUB_RATE, rate)
                .with(StorageSettings.RECLAIM_INTERVAL, "1h"));
    fixture.appendEntries(0, LogName.of("doc/1"), 2000);
    fixture.runBackgroundWork();
    fixture.restartAfterPowerLoss();
    fixture.runBackgroundWork();
    fixture.disk.flipBit(fixture.listFiles(DataDirectory.RUN_PREFIX).getLast(), 400);

    for (int count = 0; count < MAX_RESTART_COUNT && fixture.damageEvents.isEmpty(); count++) {
      fixture.restartAfterPowerLoss();
      fixture.simulation.runFor(UPTIME);
    }

    assertThat(fixture.damageEvents).containsExactly(0);
  }

  @Test
  void findsDamageInEachChunkOfARun() {
    StorageFixture fixture =
        new StorageFixture(
            1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.RECLAIM_INTERVAL, "1h"));
    fixture.appendEntries(0, LogName.of("doc/1"), 2000);
    fixture.runBackgroundWork();
    String largestRun =
        Collections.max(
            fixture.listFiles(DataDirectory.RUN_PREFIX),
            Comparator.comparingLong(fixture.disk::getFileSize));
    for (int quarter = 1; quarter <= 3; quarter++) {
      fixture.disk.flipBit(largestRun, 8 * (fixture.disk.getFileSize(largestRun) * quarter / 4));
    }
    fixture.settings = fixture.settings.with(StorageSettings.SCRUB_INTERVAL, "1s");
    fixture.restartAfterPowerLoss();

    fixture.simulation.runFor(Duration.ofSeconds(2));

    assertThat(fixture.storage.openShard(0).getDamagedRanges()).hasSize(3);
  }

  @Test
  void rebuildsACorruptPropertyRunThatNoQueryReads() {
    StorageFixture fixture =
        new StorageFixture(
            1,
            StorageFixture.SMALL_SETTINGS
                .with(StorageSettings.SCRUB_INTERVAL, "1s")
                .with(StorageSettings.RECLAIM_INTERVAL, "1h"));
    LogName name = LogName.of("doc/1");
    LogProperties properties = LogProperties.of(Map.of("owner", "a"));
    fixture.commitOperation(name, new WriteOperation.Append(EntryBatch.EMPTY, properties));
    fixture.stop();
    fixture.start();
    String corrupt = fixture.listFiles(DataDirectory.PROPERTIES_PREFIX).getFirst();
    fixture.disk.flipBit(corrupt, 8);

    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(fixture.listFiles(DataDirectory.PROPERTIES_PREFIX))
        .hasSize(1)
        .doesNotContain(corrupt);
    assertThat(fixture.damageEvents).isEmpty();
    ShardStorage shard = fixture.storage.openShard(0);
    LogName loaded = fixture.runQuery(callback -> shard.loadProperties(name, callback));
    assertThat(shard.findProperties(loaded)).isEqualTo(properties);
  }

  /** A cached page would hide damage on the disk, and displace those that queries have read. */
  @Test
  void readsBypassThePageCache() {
    StorageFixture fixture =
        new StorageFixture(
            1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.RECLAIM_INTERVAL, "1h"));
    fixture.appendEntries(0, LogName.of("doc/1"), 2000);
    fixture.runBackgroundWork();
    fixture.settings = fixture.settings.with(StorageSettings.SCRUB_INTERVAL, "1s");
    ReadCounter counter = new ReadCounter();
    fixture.diskWrapper = counter::wrapDisk;
    fixture.restartAfterPowerLoss();
    fixture.runBackgroundWork();
    counter.cachedReadCount.set(0);

    fixture.simulation.runFor(Duration.ofSeconds(2));

    assertThat(counter.cachedReadCount).hasValue(0);
    assertThat(counter.uncachedBytes.get()).isGreaterThan(fixture.getRunBytes() / 2);
  }

  /** A negative offset counts from the end of the file, where its footer is. */
  @ParameterizedTest
  @CsvSource({"server-identity, 9", "checkpoint, 9", "run-, -2", "index-, -2", "index-, 3"})
  void restoresMetadataBeforeARestartNeedsIt(String prefix, int offset) {
    StorageFixture fixture =
        new StorageFixture(
            1,
            StorageFixture.SMALL_SETTINGS
                .with(StorageSettings.SCRUB_INTERVAL, "1s")
                .with(StorageSettings.RECLAIM_INTERVAL, "1h"));
    LogName name = LogName.of("doc/1");
    fixture.appendEntries(0, name, 500);
    fixture.appendEntries(1, name, 510);
    fixture.runBackgroundWork();
    for (String file : fixture.listFiles(prefix)) {
      fixture.disk.flipBit(file, 8L * Math.floorMod(offset, fixture.disk.getFileSize(file)));
    }

    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
    assertThat(fixture.storage.openShard(1).getLogState(name).lastEntryNumber()).isEqualTo(510);
    fixture.assertEntries(0, name, 1, 500);
    fixture.assertEntries(1, name, 1, 510);
  }

  @ParameterizedTest
  @ValueSource(strings = {"run-", "index-", "wal-"})
  void replacesFilesThatWereUnlinkedWhileOpen(String prefix) throws IOException {
    StorageFixture fixture =
        new StorageFixture(
            1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.SCRUB_INTERVAL, "1s"));
    LogName name = LogName.of("doc/1");
    fixture.appendEntries(0, name, 500);
    fixture.runBackgroundWork();

    for (String file : fixture.listFiles(prefix)) {
      fixture.machine.getProcess().getDisk().deleteFile(file);
    }
    fixture.machine.getProcess().getDisk().syncDirectory();
    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
    assertThat(fixture.storage.openShard(0).getLastSequence()).isEqualTo(500);
    fixture.assertEntries(0, name, 1, 500);
  }

  @Test
  void mergeReplacesADamagedIndexWhileAppendsContinue() {
    StorageFixture fixture = new StorageFixture();
    LogName name = LogName.of("doc/1");
    fixture.appendEntries(0, name, 500);
    fixture.runBackgroundWork();
    fixture.disk.flipBit(fixture.listFiles(DataDirectory.INDEX_PREFIX).getFirst(), 24);

    fixture.appendEntries(0, LogName.of("doc/2"), 3000);
    fixture.runBackgroundWork();

    assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
    assertThat(fixture.storage.openShard(0).getLogState(name).lastEntryNumber()).isEqualTo(500);
    fixture.assertEntries(0, LogName.of("doc/2"), 1, 3000);
  }
}

package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.storage.io.DataDirectory;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Changes and logs that exceed the buffers of the storage. */
class LargeChangeTest {
  private static final int LOG_COUNT = 4;
  private static final int ROUND_COUNT = 4;

  private final StorageFixture fixture =
      new StorageFixture(
          1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.MEMTABLE_SIZE, "4MiB"));

  @Test
  void largeChangesSurviveMergesAndReplay() {
    ShardStorage shard = fixture.storage.openShard(0);
    for (int number = 1; number <= ROUND_COUNT; number++) {
      fixture.runBackgroundWork();
      for (int log = 0; log < LOG_COUNT; log++) {
        shard.appendRecord(
            StorageFixture.createAppend(shard, getName(log), createPayload(log, number)));
        shard.commitNextRecord();
      }
      fixture.sync();
    }
    assertThat(fixture.listFiles(DataDirectory.RUN_PREFIX)).hasSizeLessThan(ROUND_COUNT - 1);

    fixture.restartAfterPowerLoss();

    for (int log = 0; log < LOG_COUNT; log++) {
      LogName name = getName(log);
      List<Entry> entries =
          fixture.runQuery(
              callback ->
                  fixture
                      .storage
                      .openShard(0)
                      .readEntries(name, 1, ROUND_COUNT, 1 << 30, callback));
      for (int number = 1; number <= ROUND_COUNT; number++) {
        assertThat(entries.get(number - 1).data()).isEqualTo(createPayload(log, number));
      }
    }
  }

  @Test
  void replayFlushesWheneverTheMemtableIsFull() {
    fixture.appendEntries(0, getName(0), 2_000);
    assertThat(fixture.listFiles(DataDirectory.RUN_PREFIX)).isEmpty();
    fixture.settings = StorageFixture.SMALL_SETTINGS;

    fixture.restartAfterPowerLoss();

    assertThat(fixture.listFiles(DataDirectory.RUN_PREFIX))
        .hasSizeGreaterThan(10)
        .allMatch(name -> fixture.disk.getFileSize(name) < 32 << 10);
    fixture.assertEntries(0, getName(0), 1, 2_000);
    fixture.restartAfterPowerLoss();
    fixture.assertEntries(0, getName(0), 1, 2_000);
  }

  @Test
  void truncatedAndDroppedRecordsReleaseTheirMemory() {
    ShardStorage shard = fixture.storage.openShard(0);
    for (int count = 0; count < 2; count++) {
      shard.appendRecord(StorageFixture.createAppend(shard, getName(0), new byte[1000]));
    }
    long recordBytes = shard.getRecord(1).estimateBytes();

    shard.truncateAfter(1);
    assertThat(shard.getMemory().writes().getUsedBytes()).isEqualTo(recordBytes);
    fixture.storage.dropShard(0);
    assertThat(shard.getMemory().writes().getUsedBytes()).isZero();
  }

  private static LogName getName(int log) {
    return LogName.of("log/" + log);
  }

  private static byte[] createPayload(int log, int number) {
    byte[] payload = new byte[(log + number) % 2 == 0 ? 3 << 20 : 50];
    new SplittableRandom((long) log * ROUND_COUNT + number).nextBytes(payload);
    return payload;
  }
}

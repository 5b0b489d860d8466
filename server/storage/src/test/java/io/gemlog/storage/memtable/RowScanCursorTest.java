package io.gemlog.storage.memtable;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.ReadCounter;
import io.gemlog.storage.ShardModel;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.DataDirectory;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowScanCursorTest {
  private final ReadCounter counter = new ReadCounter();
  private final StorageFixture fixture =
      new StorageFixture(
          1,
          StorageFixture.SMALL_SETTINGS
              .with(StorageSettings.MEMTABLE_SIZE, "256KiB")
              .with(StorageSettings.TAIL_CACHE_SIZE, "8MiB")
              .with(StorageSettings.COMPACTION_FAN_IN, 100)
              .with(StorageSettings.READ_CACHE_SIZE, "0B"));

  /** A wrong row or pointer would make the read fall back to the runs. */
  @Test
  void readsInterleavedLogsWithEqualHashesFromAllBuffers() {
    fixture.diskWrapper = counter::wrapDisk;
    fixture.restartAfterPowerLoss();
    List<LogName> names = ShardModel.NAMES.subList(0, 3);
    Random random = new Random(1);
    for (int index = 0; index < 600; index++) {
      fixture.appendEntries(0, names.get(random.nextInt(names.size())), 1 + random.nextInt(20));
    }
    fixture.runBackgroundWork();
    assertThat(fixture.listFiles(DataDirectory.RUN_PREFIX)).hasSizeGreaterThan(2);
    counter.readCount.set(0);

    for (LogName name : names) {
      long last = fixture.storage.openShard(0).getLogState(name).lastEntryNumber();
      for (long from = 1; from <= last; from += 7) {
        fixture.assertEntries(0, name, from, Math.min(from + 49, last));
      }
    }

    assertThat(counter.readCount.get()).isZero();
  }
}

package io.gemlog.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.storage.ReadCounter;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Counts the file reads of a search. {@code StorageModelTest} checks its results under faults. */
class TimeSearchTest {
  private static final int RUN_COUNT = 10;
  private static final int RUN_ENTRIES = 3000;
  private static final LogName CHAT = LogName.of("chat");

  private final ReadCounter counter = new ReadCounter();
  private final StorageFixture fixture =
      new StorageFixture(
          1,
          StorageFixture.SMALL_SETTINGS
              .with(StorageSettings.MEMTABLE_SIZE, "4MiB")
              .with(StorageSettings.BLOCK_SIZE, "256B")
              .with(StorageSettings.COMPACTION_FAN_IN, 2 * RUN_COUNT));

  @Test
  void readsOneDirectoryAndOneBlockOfLongLog() {
    fixture.diskWrapper = counter::wrapDisk;
    for (int run = 0; run < RUN_COUNT; run++) {
      appendEntries(RUN_ENTRIES);
      fixture.restartAfterPowerLoss();
    }
    appendEntries(RUN_ENTRIES);
    long last = (RUN_COUNT + 1) * RUN_ENTRIES;

    for (long number = 1; number <= last + 1; number += 250) {
      counter.readCount.set(0);
      long sinceMillis = getTimestamp(number) - 1;
      EntryRange range =
          fixture.runQuery(
              callback ->
                  fixture
                      .storage
                      .openShard(0)
                      .findTimeRange(CHAT, sinceMillis, Long.MAX_VALUE, callback));

      assertThat(range).isEqualTo(new EntryRange(number, last));
      assertThat(counter.readCount.get())
          .isLessThanOrEqualTo(number > RUN_COUNT * RUN_ENTRIES ? 0 : 2);
    }
  }

  private void appendEntries(int count) {
    for (int index = 0; index < count; index++) {
      long number = fixture.storage.openShard(0).getLogState(CHAT).lastEntryNumber() + 1;
      fixture.commitOperation(
          CHAT,
          new WriteOperation.Import(
              number, getTimestamp(number), EntryBatch.of(List.of(new byte[50]))));
    }
    fixture.sync();
  }

  private static long getTimestamp(long entryNumber) {
    return 10 * entryNumber;
  }
}

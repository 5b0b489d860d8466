package io.gemlog.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.ReadCounter;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.DataDirectory;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** Counts the file reads for a document among dozens of runs. */
class ColdReadTest {
  private static final int RUN_COUNT = 30;
  private static final int SESSION_ENTRIES = 12;
  private static final LogName DOCUMENT = LogName.of("document");

  private final ReadCounter counter = new ReadCounter();
  private final StorageFixture fixture =
      new StorageFixture(
          1,
          StorageFixture.SMALL_SETTINGS
              .with(StorageSettings.MEMTABLE_SIZE, "1MiB")
              .with(StorageSettings.TAIL_CACHE_SIZE, "0B")
              .with(StorageSettings.BLOCK_SIZE, "4KiB")
              .with(StorageSettings.COMPACTION_FAN_IN, 2 * RUN_COUNT));

  @Test
  void readsOnlyTheRunsThatHoldTheLogAndEachDirectoryOnce() {
    writeRuns(run -> run == 3 || run == 20);

    assertThat(countReads(2 * SESSION_ENTRIES)).isEqualTo(4);
    assertThat(countReads(2 * SESSION_ENTRIES)).isEqualTo(2);
  }

  @Test
  void changesInMemoryLeadToTheRunOfTheirPredecessor() {
    writeRuns(run -> run == 3);
    fixture.appendEntries(0, DOCUMENT, SESSION_ENTRIES);

    assertThat(countReads(2 * SESSION_ENTRIES)).isEqualTo(2);
  }

  @Test
  void fullIndexLeavesNoMemoryForDirectories() {
    fixture.settings = fixture.settings.with(StorageSettings.LOG_INDEX_SIZE, "1KiB");
    writeRuns(run -> run == 3);

    assertThat(List.of(countReads(SESSION_ENTRIES), countReads(SESSION_ENTRIES))).containsOnly(2L);
  }

  @Test
  void onlyRepeatedReadsAcrossRunsMergeThem() {
    writeRuns(run -> run >= 10);
    int entryCount = (RUN_COUNT - 10) * SESSION_ENTRIES;
    fixture.assertEntries(0, DOCUMENT, entryCount - 2 * SESSION_ENTRIES, entryCount);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    assertThat(fixture.listFiles(DataDirectory.RUN_PREFIX)).hasSize(RUN_COUNT);

    countReads(entryCount);
    countReads(entryCount);
    fixture.simulation.runFor(Duration.ofSeconds(2));

    assertThat(fixture.listFiles(DataDirectory.RUN_PREFIX)).hasSize(11);
    assertThat(countReads(entryCount)).isEqualTo(2);
  }

  private void writeRuns(IntPredicate holdsDocument) {
    fixture.diskWrapper = counter::wrapDisk;
    for (int run = 0; run < RUN_COUNT; run++) {
      for (int log = 0; log < 20; log++) {
        fixture.appendEntries(0, LogName.of("other/" + log), 1);
      }
      fixture.appendEntries(0, DOCUMENT, holdsDocument.test(run) ? SESSION_ENTRIES : 0);
      fixture.restartAfterPowerLoss();
    }
  }

  private long countReads(int entryCount) {
    counter.readCount.set(0);
    fixture.assertEntries(0, DOCUMENT, 1, entryCount);
    return counter.readCount.get();
  }
}

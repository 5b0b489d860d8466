package io.gemlog.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriterFence;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.NameRange;
import io.gemlog.storage.ReadCounter;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.DataDirectory;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class DeletedNamesTest {
  private static final int NAME_COUNT = 1_000;
  private static final LogName LIVE_LOG = LogName.of("live");

  private final StorageFixture fixture =
      new StorageFixture(
          1,
          StorageFixture.SMALL_SETTINGS
              .with(StorageSettings.MEMTABLE_SIZE, "1MiB")
              .with(StorageSettings.SCRUB_INTERVAL, "1s")
              .with(StorageSettings.DELETED_NAMES_SIZE, "0B"));

  @Test
  void evictedNamesKeepTheirStatesAcrossMergesAndRestarts() {
    fixture.appendEntries(0, LIVE_LOG, 1);
    deleteLogs(0, NAME_COUNT);
    deleteLogs(NAME_COUNT, 2 * NAME_COUNT);
    assertDeleted(0, 2 * NAME_COUNT);
    assertThat(getIndexBytes()).isEqualTo(LogIndex.MAX_BYTES_PER_LOG);

    fixture.restartAfterPowerLoss();

    assertDeleted(0, 2 * NAME_COUNT);
    assertThat(getIndexBytes()).isEqualTo(LogIndex.MAX_BYTES_PER_LOG);
    assertThat(IntStream.range(2 * NAME_COUNT, 3 * NAME_COUNT).mapToObj(this::getState))
        .containsOnly(LogState.NEVER_WRITTEN);
    fixture.assertEntries(0, LIVE_LOG, 1, 1);
  }

  @Test
  void listingsReadNoPageForAnEvictedName() {
    ReadCounter reads = new ReadCounter();
    fixture.diskWrapper = reads::wrapDisk;
    fixture.appendEntries(0, LIVE_LOG, 1);
    deleteLogs(0, NAME_COUNT);
    fixture.settings = fixture.settings.with(StorageSettings.SCRUB_INTERVAL, "1h");
    fixture.restartAfterPowerLoss();
    ShardStorage shard = fixture.storage.openShard(0);
    reads.readCount.set(0);

    NameRange.Page page =
        fixture.runQuery(query -> shard.scanSortedLogs(new NameRange("", "", 10), query));
    List<LogName> names = fixture.runQuery(query -> shard.listLogs("", null, 10, query));

    assertThat(page.names()).isEqualTo(names).containsExactly(LIVE_LOG);
    assertThat(reads.readCount.get()).isLessThan(NAME_COUNT);
  }

  @Test
  void namesAreFoundWithoutMemoryForFilters() {
    fixture.settings = fixture.settings.with(StorageSettings.LOG_INDEX_SIZE, "1KiB");
    fixture.restartAfterPowerLoss();

    deleteLogs(0, NAME_COUNT);

    assertDeleted(0, NAME_COUNT);
    assertThat(getState(NAME_COUNT)).isEqualTo(LogState.NEVER_WRITTEN);
  }

  @Test
  void recreatedLogContinuesTheNumbersAndKeepsTheWriterEpoch() {
    LogState fenced = LogState.ofDeleted(7).withProperties(WriterFence.toProperty(3));
    fixture.commitReset(getName(0), fenced);
    fixture.runBackgroundWork();
    assertThat(getIndexBytes()).isZero();

    fixture.appendEntries(0, getName(0), 1);
    deleteLogs(1, 2);
    fixture.restartAfterPowerLoss();

    assertThat(getState(0)).isEqualTo(fenced.withEntryRange(8, 8));
    fixture.commitReset(getName(0), getState(0).toDeleted());
    fixture.runBackgroundWork();
    assertThat(getState(0)).isEqualTo(LogState.ofDeleted(8).withProperties(fenced.properties()));
  }

  @Test
  void corruptPageIsReadFromItsCopyAndThenRewritten() {
    deleteLogs(0, NAME_COUNT);
    String file = getIndexFile();

    fixture.disk.flipBit(file, 100);

    assertDeleted(0, NAME_COUNT);
    fixture.simulation.runFor(Duration.ofSeconds(5));
    assertThat(getIndexFile()).isNotEqualTo(file);
    assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
    assertDeleted(0, NAME_COUNT);
  }

  @Test
  void pageWithoutAnIntactCopyStopsTheServerAndCostsTheDisk() {
    deleteLogs(0, NAME_COUNT);
    String file = getIndexFile();
    // The footer is intact.
    for (long offset = 0; offset < fixture.disk.getFileSize(file) * 3 / 4; offset += 1_000) {
      fixture.disk.flipBit(file, Byte.SIZE * offset);
    }

    fixture.waitUntil(() -> !fixture.machine.isRunning());

    assertThat(fixture.restartAfterPowerLoss().damaged()).isTrue();
  }

  @Test
  void briefReadErrorDuringAMergeKeepsTheServerRunning() {
    deleteLogs(0, NAME_COUNT);
    fixture.commitReset(getName(NAME_COUNT), LogState.ofDeleted(NAME_COUNT));

    fixture.disk.setAllReadsFailing(true);
    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(fixture.machine.isRunning()).as("server runs").isTrue();
    fixture.disk.setAllReadsFailing(false);
    fixture.waitUntil(() -> getIndexBytes() == 0);
    assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
    assertDeleted(0, NAME_COUNT + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void proofOfARepairCountsTheEvictedNames(int missingCount) {
    deleteLogs(0, NAME_COUNT);
    ShardStorage shard = fixture.storage.openShard(0);
    var range = new ChangeRange(0, NAME_COUNT, null, null);
    ChangePage page = fixture.runQuery(query -> shard.readChanges(range, 1 << 20, query));
    List<StoredChange> changes = page.changes();
    fixture.listFiles(DataDirectory.RUN_PREFIX).forEach(run -> fixture.disk.flipBit(run, 0));
    fixture.waitUntil(() -> !shard.getDamagedRanges().isEmpty());

    shard.restoreChanges(changes.subList(missingCount, changes.size()));
    boolean redundant =
        fixture.<Boolean>runQuery(query -> shard.checkRedundancy(shard.getDamagedRanges(), query));

    assertThat(redundant).isEqualTo(missingCount == 0);
  }

  @Test
  void loadedStatesOfALargePageNeedNoFurtherRead() {
    int nameCount = 3 * NAME_COUNT;
    deleteLogs(0, nameCount);
    ShardStorage shard = fixture.storage.openShard(0);
    List<StoredChange> page =
        IntStream.range(0, nameCount)
            .mapToObj(index -> new StoredChange(1, LogChange.Reset.ofDelete(getName(index), 0)))
            .toList();
    fixture.disk.setAllReadsFailing(true);
    assertThat(shard.tryLoadLogStates(page)).isFalse();
    fixture.disk.setAllReadsFailing(false);

    assertThat(shard.tryLoadLogStates(page)).isTrue();

    fixture.disk.setAllReadsFailing(true);
    assertDeleted(0, nameCount);
  }

  @Test
  void recordCommitsWithoutAReadAfterManyOtherNames() {
    deleteLogs(0, 3 * NAME_COUNT);
    ShardStorage shard = fixture.storage.openShard(0);
    appendUncommitted(shard, 0, 1);
    IntStream.range(0, 3 * NAME_COUNT).forEach(index -> shard.tryLoadLogState(getName(index)));

    fixture.disk.setAllReadsFailing(true);

    assertDeleted(0, 1);
    assertCommitRecreates(shard, 0, 1);
  }

  /** The merge replaces the page of the evicted names, and evicts the others. */
  @Test
  void recordsCommitWithoutAReadAfterAMerge() {
    deleteLogs(0, NAME_COUNT);
    fixture.commitReset(getName(NAME_COUNT), LogState.ofDeleted(NAME_COUNT));
    ShardStorage shard = fixture.storage.openShard(0);
    appendUncommitted(shard, NAME_COUNT - 1, NAME_COUNT + 1);
    fixture.runBackgroundWork();
    assertThat(getIndexBytes()).isZero();

    fixture.disk.setAllReadsFailing(true);

    assertCommitRecreates(shard, NAME_COUNT - 1, NAME_COUNT + 1);
  }

  @Test
  void recordCommitsWithoutAReadAfterTheFirstEviction() {
    fixture.commitReset(getName(1), LogState.ofDeleted(1));
    ShardStorage shard = fixture.storage.openShard(0);
    appendUncommitted(shard, 1, 2);
    fixture.runBackgroundWork();
    assertThat(getIndexBytes()).isZero();

    fixture.disk.setAllReadsFailing(true);

    assertCommitRecreates(shard, 1, 2);
  }

  private static void appendUncommitted(ShardStorage shard, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      var change =
          new LogChange.Append(getName(index), index + 1, 0, EntryBatch.EMPTY, LogProperties.EMPTY);
      shard.appendRecord(
          new ShardRecord(
              shard.getLastPosition().epoch(), shard.getLastSequence() + 1, null, change));
    }
  }

  private void assertCommitRecreates(ShardStorage shard, int startIndex, int endIndex) {
    shard.commitThrough(shard.getLastSequence());
    for (int index = startIndex; index < endIndex; index++) {
      assertThat(getState(index))
          .isEqualTo(LogState.ofDeleted(index).withEntryRange(index + 1, index));
    }
  }

  @Test
  @ExpectedToFail(
      value = "each eviction merges all index files into a new one",
      withExceptions = RewrittenFileError.class)
  void evictionOfOneNameRewritesNoOtherPages() {
    deleteLogs(0, NAME_COUNT);
    String file = getIndexFile();

    deleteLogs(NAME_COUNT, NAME_COUNT + 1);

    if (!fixture.listFiles(DataDirectory.INDEX_PREFIX).contains(file)) {
      throw new RewrittenFileError();
    }
  }

  private static final class RewrittenFileError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @Test
  @ExpectedToFail(
      value = "a replay reads the state of an evicted name where it cannot fail",
      withExceptions = StoppedServerError.class)
  void readErrorDuringAReplayKeepsTheServerRunning() {
    deleteLogs(0, NAME_COUNT);
    fixture.appendEntries(0, getName(0), 1);
    fixture.appendEntries(0, LIVE_LOG, 1);
    ReadCounter reads = new ReadCounter();
    // Only the lookups of evicted names fail, so that the start reaches the replay.
    reads.readListener = () -> fixture.disk.setAllReadsFailing(isInFindRow());
    fixture.diskWrapper = reads::wrapDisk;
    fixture.machine.losePower();

    fixture.start();
    reads.readListener = () -> fixture.disk.setAllReadsFailing(false);

    var failure = fixture.machine.getProcess().getFailure();
    if (failure != null) {
      assertThat(failure).hasMessageContaining("can read neither copy of a page");
      throw new StoppedServerError();
    }
    fixture.assertEntries(0, getName(0), 1, 1);
  }

  private static boolean isInFindRow() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("findRow")));
  }

  private static final class StoppedServerError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  /** Deletes each log at the entry number of its index, and waits for the eviction. */
  private void deleteLogs(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      fixture.commitReset(getName(index), LogState.ofDeleted(index));
    }
    fixture.runBackgroundWork();
  }

  private void assertDeleted(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      assertThat(getState(index)).isEqualTo(LogState.ofDeleted(index));
      assertThat(fixture.storage.openShard(0).getLogSequence(getName(index))).isPositive();
    }
  }

  private String getIndexFile() {
    List<String> files = fixture.listFiles(DataDirectory.INDEX_PREFIX);
    assertThat(files).hasSize(1);
    return files.getFirst();
  }

  private long getIndexBytes() {
    return fixture.storage.getIndexMemory().getUsedBytes();
  }

  private LogState getState(int index) {
    return fixture.storage.openShard(0).getLogState(getName(index));
  }

  private static LogName getName(int index) {
    return LogName.of("log/" + index);
  }
}

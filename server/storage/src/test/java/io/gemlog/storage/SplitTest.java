package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ShardStorage.DamagedRange;
import io.gemlog.storage.io.DataDirectory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SplitTest {
  private static final int ENTRY_COUNT = 4;
  private static final ShardMap HALVES = ShardMap.ofInitialCount(1).withSplits(List.of(0));
  private static final ShardMap QUARTERS = HALVES.withSplits(List.of(1, 0));
  private static final List<LogName> NAMES =
      IntStream.range(0, 200).mapToObj(index -> LogName.of("doc/" + index)).sorted().toList();

  private final StorageFixture fixture = new StorageFixture();

  SplitTest() {
    NAMES.forEach(name -> fixture.appendEntries(0, name, ENTRY_COUNT));
    fixture.runBackgroundWork();
  }

  private void applyMap(ShardMap map) {
    fixture.storage.applyShardMap(map, _ -> true);
    fixture.sync();
  }

  private static List<LogName> selectNames(ShardMap map, int shard) {
    return NAMES.stream().filter(name -> map.getShard(name) == shard).toList();
  }

  private List<StoredChange> readChanges(int shard, ChangeRange range) {
    ChangePage page =
        fixture.runQuery(
            callback -> fixture.storage.openShard(shard).readChanges(range, 1 << 30, callback));
    return new ArrayList<>(page.changes());
  }

  private void assertShardHolds(ShardMap map, int shard, int entryCount) {
    ShardStorage replica = fixture.storage.openShard(shard);
    List<LogName> expected = selectNames(map, shard);
    assertThat(fixture.<List<LogName>>runQuery(query -> replica.listLogs("", null, 1_000, query)))
        .isEqualTo(expected);
    assertThat(readChanges(shard, new ChangeRange(0, replica.getCommitSequence(), null, null)))
        .hasSize(expected.size() * entryCount);
    expected.forEach(name -> fixture.assertEntries(shard, name, 1, entryCount));
  }

  @Test
  void eachShardHoldsAndContinuesItsOwnLogsWithoutACopy() {
    List<String> runs = fixture.listFiles(DataDirectory.RUN_PREFIX);
    long indexBytes = fixture.storage.getIndexMemory().getUsedBytes();

    applyMap(QUARTERS);

    assertThat(fixture.listFiles(DataDirectory.RUN_PREFIX)).isEqualTo(runs);
    assertThat(fixture.storage.getIndexMemory().getUsedBytes()).isEqualTo(indexBytes);
    NAMES.forEach(name -> fixture.appendEntries(QUARTERS.getShard(name), name, 2));
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      for (int shard = 0; shard < 4; shard++) {
        assertShardHolds(QUARTERS, shard, ENTRY_COUNT + 2);
      }
      fixture.runBackgroundWork();
      fixture.restartAfterPowerLoss();
      assertThat(fixture.storage.getShardMap()).isEqualTo(QUARTERS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachHalfDecidesItsOwnUncommittedRecords(boolean replays) {
    ShardStorage parent = fixture.storage.openShard(0);
    long commitSequence = parent.getCommitSequence();
    byte[] payload = "uncommitted".getBytes(StandardCharsets.UTF_8);
    parent.appendRecord(StorageFixture.createAppend(parent, NAMES.getFirst(), payload));
    parent.appendRecord(StorageFixture.createAppend(parent, NAMES.getLast(), payload));
    fixture.storage.applyShardMap(HALVES, _ -> true);
    ShardStorage child = fixture.storage.openShard(1);
    assertThat(child.getDurableSequence()).isEqualTo(commitSequence);
    fixture.sync();
    assertThat(child.getDurableSequence()).isEqualTo(commitSequence + 2);

    parent.commitThrough(commitSequence + 2);
    child.truncateAfter(commitSequence);
    fixture.sync();
    if (replays) {
      fixture.restartAfterPowerLoss();
    }

    assertThat(fixture.storage.openShard(0).getLogState(NAMES.getFirst()).lastEntryNumber())
        .isEqualTo(ENTRY_COUNT + 1);
    assertShardHolds(HALVES, 1, ENTRY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theDropOfOneHalfFreesItsRunsAndItsPartOfTheIndex(int dropped) {
    long runBytes = fixture.getRunBytes();
    long bytesPerLog = fixture.storage.getIndexMemory().getUsedBytes() / NAMES.size();
    long expectedIndexBytes = bytesPerLog * selectNames(HALVES, 1 - dropped).size();
    applyMap(HALVES);

    fixture.storage.dropShard(dropped);
    long pass = fixture.storage.requestErasure();
    fixture.waitUntil(() -> fixture.storage.getErasureStatus().completedPass() >= pass);
    fixture.runBackgroundWork();

    assertThat(fixture.getRunBytes()).isLessThan(runBytes * 2 / 3);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(fixture.storage.getIndexMemory().getUsedBytes()).isEqualTo(expectedIndexBytes);
      assertShardHolds(HALVES, 1 - dropped, ENTRY_COUNT);
      fixture.restartAfterPowerLoss();
    }
    assertThat(
            fixture
                .storage
                .openShard(dropped)
                .getLogSequence(selectNames(HALVES, dropped).getFirst()))
        .isZero();
  }

  @Test
  void aFullIndexIsFreedOfADroppedShardThatIsASmallPartOfItsRuns() {
    fixture.settings = fixture.settings.with(StorageSettings.LOG_INDEX_SIZE, "12KiB");
    fixture.restartAfterPowerLoss();
    ShardMap eighths = QUARTERS.withSplits(List.of(0, 1, 2, 3));
    applyMap(eighths);
    long indexBytes = fixture.storage.getIndexMemory().getUsedBytes();
    long droppedBytes = indexBytes / NAMES.size() * selectNames(eighths, 5).size();

    fixture.storage.dropShard(5);
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(fixture.storage.getIndexMemory().getUsedBytes())
        .isEqualTo(indexBytes - droppedBytes);
  }

  @Test
  void theRunsOfADroppedHalfAreReclaimedWithoutAnErasure() {
    applyMap(HALVES);
    NAMES.forEach(name -> fixture.appendEntries(HALVES.getShard(name), name, 1));
    long runBytes = fixture.getRunBytes();

    fixture.storage.dropShard(1);

    fixture.waitUntil(() -> fixture.getRunBytes() < runBytes * 4 / 5);
  }

  @Test
  void aChildThatIsNotNeededGetsNoReplica() {
    assertThat(fixture.storage.applyShardMap(QUARTERS, child -> child == 2)).containsExactly(2);
    fixture.sync();
    fixture.restartAfterPowerLoss();

    assertThat(fixture.storage.getShards()).containsExactly(0, 2);
    assertShardHolds(QUARTERS, 0, ENTRY_COUNT);
    assertShardHolds(QUARTERS, 2, ENTRY_COUNT);
  }

  /** No other replica of the half has committed a later sequence, so none would supply it. */
  @Test
  void aDamagedRangeEndsAtTheCommitSequenceOfItsHalf() {
    StorageFixture small = new StorageFixture();
    small.storage.openShard(0);
    small.storage.applyShardMap(HALVES, _ -> true);
    small.appendEntries(0, NAMES.getFirst(), 1);
    small.appendEntries(1, NAMES.getLast(), 3);
    small.restartAfterPowerLoss();
    small.disk.flipBit(small.listFiles(DataDirectory.RUN_PREFIX).getFirst(), 0);
    small.restartAfterPowerLoss();
    ShardStorage half = small.storage.openShard(0);
    StorageFixture.<List<LogName>>startQuery(query -> half.listNames("", null, 10, query));
    small.waitUntil(() -> !half.getDamagedRanges().isEmpty());

    List<DamagedRange> ranges = half.getDamagedRanges();

    assertThat(ranges).extracting(damaged -> damaged.range().throughSequence()).containsExactly(1L);
    small.appendEntries(0, NAMES.getFirst(), 1);
    assertThat(half.getDamagedRanges()).isEqualTo(ranges);
  }

  @Test
  void aDamagedChunkOfBothHalvesStaysUntilBothHaveRepairedIt() {
    // One chunk then has the first and the last name, and its first block is corrupt.
    StorageFixture small = new StorageFixture();
    List<LogName> names = List.of(NAMES.getFirst(), NAMES.getLast());
    names.forEach(name -> small.appendEntries(0, name, 2));
    ChangePage all =
        small.runQuery(
            query ->
                small
                    .storage
                    .openShard(0)
                    .readChanges(new ChangeRange(0, 4, null, null), 1 << 20, query));
    List<StoredChange> changes = new ArrayList<>(all.changes());
    small.restartAfterPowerLoss();
    small.disk.flipBit(small.listFiles(DataDirectory.RUN_PREFIX).getFirst(), 0);
    small.restartAfterPowerLoss();
    small.storage.applyShardMap(HALVES, _ -> true);
    StorageFixture.<List<LogName>>startQuery(
        query -> small.storage.openShard(0).listNames("", null, 10, query));
    small.waitUntil(() -> small.damageEvents.size() == 2);

    for (int shard = 0; shard < 2; shard++) {
      ShardStorage replica = small.storage.openShard(shard);
      List<DamagedRange> ranges = replica.getDamagedRanges();
      assertThat(ranges).hasSize(1);
      replica.repairRange(ranges.getFirst(), changes.subList(2 * shard, 2 * shard + 2));
      assertThat(replica.getDamagedRanges()).isEmpty();
      small.runBackgroundWork();
      names
          .subList(0, shard + 1)
          .forEach(name -> small.assertEntries(HALVES.getShard(name), name, 1, 2));
    }
    small.restartAfterPowerLoss();

    names.forEach(name -> small.assertEntries(HALVES.getShard(name), name, 1, 2));
  }
}

package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.storage.io.DataDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random operations with a model, across faults at arbitrary file operations. */
class StorageModelTest {
  private static final int SHARD_COUNT = 3;
  private static final int ROUND_COUNT = 8;

  private final List<ShardChecker> checkers = new ArrayList<>();
  private StorageFixture fixture;
  private RandomGenerator random;

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("storage.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void matchesModelAcrossFaults(long seed) {
    compareWithModel(seed, StorageFixture.SMALL_SETTINGS);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void matchesModelAcrossFaultsDuringErasure(long seed) {
    compareWithModel(
        seed, StorageFixture.SMALL_SETTINGS.with(StorageSettings.ERASURE_TIME, "100ms"));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void matchesModelAcrossFaultsWhileDeletedNamesAreEvicted(long seed) {
    compareWithModel(
        seed,
        StorageFixture.SMALL_SETTINGS
            .with(StorageSettings.DELETED_NAMES_SIZE, "0B")
            .with(StorageSettings.RECLAIM_INTERVAL, "10ms"));
  }

  private void compareWithModel(long seed, Settings baseSettings) {
    Settings settings =
        baseSettings
            .with(StorageSettings.MEMTABLE_SIZE, (2 << (seed % 6)) + "KiB")
            .with(StorageSettings.BLOCK_SIZE, (16 << (seed % 7)) + "B")
            .with(StorageSettings.PROPERTY_CACHE_SIZE, (seed % 5 * 4) + "KiB")
            .with(StorageSettings.SCRUB_INTERVAL, "50ms");
    fixture = new StorageFixture(seed, settings);
    random = fixture.simulation.getRandom();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      checkers.add(new ShardChecker(fixture, shard));
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      runUntilFault();
      recoverAndVerify();
      if (random.nextInt(3) == 0) {
        corruptFirstBlock(DataDirectory.RUN_PREFIX);
      }
      if (random.nextInt(3) == 0) {
        corruptFirstBlock(DataDirectory.PROPERTIES_PREFIX);
      }
      if (random.nextInt(3) == 0) {
        checkers.forEach(ShardChecker::verifyContents);
      }
      if (random.nextInt(4) == 0) {
        int shard = random.nextInt(SHARD_COUNT);
        fixture.storage.dropShard(shard);
        checkers.set(shard, new ShardChecker(fixture, shard));
        fixture.sync();
      }
    }
    checkers.forEach(ShardChecker::verifyContents);
    fixture.runBackgroundWork();
    checkers.forEach(ShardChecker::verifyContents);
  }

  private void runUntilFault() {
    scheduleFault(400);
    while (fixture.machine.isRunning()) {
      for (int remaining = random.nextInt(6); remaining > 0; remaining--) {
        checkers.get(random.nextInt(SHARD_COUNT)).runRandomOperation();
      }
      fixture.simulation.runFor(Duration.ofNanos(random.nextLong(1_000_000)));
    }
  }

  private void recoverAndVerify() {
    long diskId = fixture.storage.getRecoveredState().diskId();
    long position = fixture.storage.getDurableLogPosition();
    List<Long> durableSequences =
        checkers.stream().map(checker -> checker.getShard().getDurableSequence()).toList();
    // A recovery flushes as it replays, so no fixed number of operations lets each one finish.
    for (int maxOperationCount = 30; !fixture.machine.isRunning(); maxOperationCount++) {
      scheduleFault(maxOperationCount);
      fixture.start();
    }
    fixture.disk.cancelFaults();
    DiskState state = fixture.storage.getRecoveredState();
    if (random.nextBoolean()) {
      assertThat(fixture.restartAfterPowerLoss()).isEqualTo(state);
    }
    assertThat(state.diskId()).isEqualTo(diskId);
    assertThat(state.damaged()).isFalse();
    assertThat(state.logPosition()).isGreaterThanOrEqualTo(position);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      checkers.get(shard).verifyRecovery(durableSequences.get(shard));
    }
  }

  private void scheduleFault(int maxOperationCount) {
    Runnable fault =
        switch (random.nextInt(6)) {
          case 0 -> fixture.machine::crash;
          case 1 -> () -> fixture.disk.failNextSync(SimulatedDisk.SyncFailure.CACHE_WRITES);
          case 2 -> () -> fixture.disk.failNextSync(SimulatedDisk.SyncFailure.EVICT_WRITES);
          default -> fixture.machine::losePower;
        };
    fixture.disk.injectAfterOperations(random.nextInt(maxOperationCount), fault);
  }

  /** Flips a bit within the length of the shortest possible block. */
  private void corruptFirstBlock(String filePrefix) {
    List<String> runs = fixture.listFiles(filePrefix);
    if (!runs.isEmpty()) {
      fixture.disk.flipBit(runs.get(random.nextInt(runs.size())), random.nextInt(100));
    }
  }
}

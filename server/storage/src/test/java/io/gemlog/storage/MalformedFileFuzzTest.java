package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.simulation.ChecksumPreservingMutation;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.wal.BatchHeader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Files with valid checksums and arbitrary contents. The storage may quarantine them, stop with an
 * I/O error or refuse a query. It must not hang, exhaust the heap or throw anything else.
 */
class MalformedFileFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("gemlog.fuzz.seeds", 400);
  private static final List<LogName> NAMES = List.of(LogName.of("a"), LogName.of("doc/b"));

  /** The start of each page of a segment holds its batch, and the rest is padding. */
  private static final int BATCH_BYTES = 256;

  private final StorageFixture fixture =
      new StorageFixture(
          1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.SCRUB_INTERVAL, "100ms"));
  private SimulatedDisk.Snapshot intactDisk;

  @BeforeEach
  void writeEveryKindOfFile() {
    NAMES.forEach(name -> fixture.appendEntries(0, name, 10));
    fixture.restartAfterPowerLoss();
    fixture.storage.writeIncarnation(1);
    NAMES.forEach(name -> fixture.appendEntries(0, name, 1));
    ShardStorage shard = fixture.storage.openShard(0);
    shard.appendRecord(StorageFixture.createAppend(shard, NAMES.getFirst(), new byte[1]));
    fixture.sync();
    fixture.machine.losePower();
    intactDisk = fixture.disk.takeSnapshot();
  }

  @ParameterizedTest
  @ValueSource(strings = {"server-identity", "checkpoint", "index-", "run-", "wal-"})
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void malformedContentsFailCleanly(String prefix) {
    int undetectedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      fixture.machine.losePower();
      fixture.disk.restoreSnapshot(intactDisk);
      mutateFile(prefix, new SplittableRandom(seed));
      try {
        undetectedCount += startAndReadEverything() ? 1 : 0;
      } catch (RuntimeException | AssertionError | OutOfMemoryError e) {
        throw new AssertionError("prefix=" + prefix + " failed with seed=" + seed, e);
      }
    }
    assertThat(undetectedCount).as("mutations that passed every checksum and parser").isPositive();
  }

  private void mutateFile(String prefix, SplittableRandom random) {
    List<String> names = fixture.listFiles(prefix);
    String name = names.get(random.nextInt(names.size()));
    long offset =
        random.nextLong(fixture.disk.getFileSize(name) - ChecksumPreservingMutation.MAX_LENGTH);
    if (prefix.equals(DataDirectory.WAL_PREFIX)) {
      offset -= offset % BatchHeader.PAGE_BYTES - offset % BATCH_BYTES;
    }
    ChecksumPreservingMutation.mutateFile(fixture.disk, name, offset, random);
  }

  /** Returns whether the storage found nothing wrong. */
  private boolean startAndReadEverything() {
    fixture.damageEvents.clear();
    fixture.start();
    if (fixture.machine.isRunning()) {
      List<CompletableFuture<?>> queries =
          fixture.storage.getShards().stream()
              .flatMap(shard -> startQueries(fixture.storage.openShard(shard)).stream())
              .toList();
      fixture.simulation.runFor(Duration.ofMillis(300));
      assertThat(queries).allMatch(query -> query.isDone() || !fixture.machine.isRunning());
    }
    if (!fixture.machine.isRunning()) {
      assertThat(fixture.machine.getProcess().getFailure()).hasCauseInstanceOf(IOException.class);
      return false;
    }
    return !fixture.storage.getRecoveredState().damaged() && fixture.damageEvents.isEmpty();
  }

  private static List<CompletableFuture<?>> startQueries(ShardStorage shard) {
    ChangeRange everything = new ChangeRange(0, shard.getCommitSequence(), null, null);
    LogState state = shard.getLogState(NAMES.getFirst());
    return List.of(
        StorageFixture.<ChangePage>startQuery(
            callback -> shard.readChanges(everything, 1 << 20, callback)),
        StorageFixture.<List<LogName>>startQuery(
            callback -> shard.listLogs("", null, 100, callback)),
        StorageFixture.<List<Entry>>startQuery(
            callback ->
                shard.readEntries(
                    NAMES.getFirst(),
                    state.firstEntryNumber(),
                    state.lastEntryNumber(),
                    1 << 20,
                    callback)));
  }
}

package io.gemlog.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.DiskFile;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.wal.BatchHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private static final LogName NAME = LogName.of("doc/1");

  /** Its segment and memtable are large enough that nothing rolls over. */
  private final StorageFixture fixture =
      new StorageFixture(
          1,
          StorageFixture.SMALL_SETTINGS
              .with(StorageSettings.WAL_SEGMENT_SIZE, "1MiB")
              .with(StorageSettings.MEMTABLE_SIZE, "1MiB"));

  @Test
  void cleanShutdownKeepsCommitPointAndMarkUntilNextIncarnation() {
    fixture.storage.writeIncarnation(5);
    ShardStorage shard = fixture.storage.openShard(0);
    shard.appendRecord(StorageFixture.createAppend(shard, NAME, new byte[1]));
    fixture.sync();
    shard.commitNextRecord();
    fixture.stop();

    DiskState state = fixture.restartAfterPowerLoss();
    assertThat(state.incarnation()).isEqualTo(5);
    assertThat(state.cleanShutdown()).isTrue();
    assertThat(fixture.storage.openShard(0).getCommitSequence()).isEqualTo(1);
    assertThat(fixture.restartAfterPowerLoss()).isEqualTo(state);

    fixture.storage.writeIncarnation(6);
    fixture.sync();
    assertThat(fixture.restartAfterPowerLoss().cleanShutdown()).isFalse();
  }

  @Test
  void closeDoesNotMarkAnEarlierCrashedIncarnationClean() {
    fixture.storage.writeIncarnation(5);
    fixture.sync();
    fixture.restartAfterPowerLoss();
    fixture.stop();
    assertThat(fixture.restartAfterPowerLoss().cleanShutdown()).isFalse();
  }

  @Test
  void damageInsideTheLogKeepsThePrefixAndIsReportedUntilNextIncarnation() {
    writeBatches(5);
    corruptBatch(2);
    assertThat(fixture.restartAfterPowerLoss().damaged()).isTrue();
    assertThat(fixture.storage.openShard(0).getLastSequence()).isEqualTo(2);
    assertThat(fixture.restartAfterPowerLoss().damaged()).isTrue();

    // The old batches 3 and 4 are intact, and follow this batch's position.
    fixture.storage.writeIncarnation(1);
    fixture.sync();
    assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
    assertThat(fixture.storage.openShard(0).getLastSequence()).isEqualTo(2);
  }

  @Test
  void segmentThatIsMissingAfterAStopIsDamage() throws IOException {
    writeBatches(5);
    fixture.stop();
    deleteSegments();

    assertThat(fixture.restartAfterPowerLoss().damaged()).isTrue();

    fixture.storage.writeIncarnation(1);
    fixture.sync();
    assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
  }

  @Test
  void segmentThatIsMissingAfterACrashIsDamage() throws IOException {
    writeBatches(5);
    deleteSegments();

    assertThat(fixture.restartAfterPowerLoss().damaged()).isTrue();

    fixture.storage.writeIncarnation(1);
    fixture.sync();
    assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
  }

  @Test
  void corruptStopPositionIsIgnored() {
    writeBatches(5);
    fixture.stop();
    fixture.disk.flipBit("stop-position", 8 * Long.BYTES + 6);

    assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
    assertThat(fixture.storage.openShard(0).getLastSequence()).isEqualTo(5);
  }

  private void deleteSegments() throws IOException {
    fixture.machine.losePower();
    Disk disk = fixture.machine.startProcess().getDisk();
    for (String segment : fixture.listFiles(DataDirectory.WAL_PREFIX)) {
      disk.deleteFile(segment);
    }
    disk.syncDirectory();
  }

  @Test
  void tornLastBatchIsDroppedAndNeverReturns() {
    writeBatches(5);
    corruptBatch(4);
    DiskState state = fixture.restartAfterPowerLoss();
    assertThat(state.damaged()).isFalse();
    assertThat(state.logPosition()).isEqualTo(4 * BatchHeader.PAGE_BYTES);

    corruptBatch(4);
    assertThat(fixture.restartAfterPowerLoss()).isEqualTo(state);
    fixture.assertEntries(0, NAME, 1, 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"server-identity", "checkpoint", "index-", "run-"})
  void corruptMetadataIsQuarantined(String prefix) {
    writeBatches(3);
    long diskId = fixture.restartAfterPowerLoss().diskId();
    String name = fixture.listFiles(prefix).getFirst();
    fixture.disk.flipBit(name, 8 * fixture.disk.getFileSize(name) - 1);

    DiskState state = fixture.restartAfterPowerLoss();
    assertThat(state.diskId()).isNotEqualTo(diskId);
    assertThat(state.damaged()).isTrue();
    assertThat(fixture.storage.getShards()).isEmpty();
    assertThat(fixture.listFiles("damaged-")).anyMatch(file -> file.contains("-run-"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"server-identity", "checkpoint", "index-", "run-"})
  void unreadableMetadataFailsTheStartAndKeepsTheDisk(String prefix) {
    writeBatches(3);
    DiskState expected = fixture.restartAfterPowerLoss();
    fixture.disk.failReads(fixture.listFiles(prefix).getFirst());

    fixture.machine.losePower();
    fixture.start();

    assertThat(fixture.machine.getProcess().getFailure())
        .hasStackTraceContaining("cannot read file=" + prefix);
    assertThat(fixture.listFiles("damaged-")).isEmpty();

    // The copies of the files are readable.
    fixture.disk.restoreSnapshot(fixture.disk.takeSnapshot());
    assertThat(fixture.restartAfterPowerLoss()).isEqualTo(expected);
    assertThat(fixture.storage.openShard(0).getLastSequence()).isEqualTo(3);
    fixture.assertEntries(0, NAME, 1, 2);
  }

  @Test
  void directoryOfAnotherServerOrClusterIsRefusedUnchanged() {
    Settings original = fixture.settings;
    fixture.settings = original.with(NodeSettings.ID, 2);
    assertStartIsRefused("has id=1, but this server has id=2");
    fixture.settings = original.with(NodeSettings.CLUSTER_ID, "other");
    assertStartIsRefused("has cluster-id=test, but this server has cluster-id=other");
  }

  @Test
  void newerFormatIsRefusedUnchanged() throws IOException {
    new DataDirectory(fixture.machine.getProcess().getDisk(), 0)
        .replaceFile(
            DataDirectory.IDENTITY, writer -> writer.writeInt(Identity.FORMAT_VERSION + 1));
    assertStartIsRefused("has format-version=" + (Identity.FORMAT_VERSION + 1));
  }

  @Test
  void failedSyncStopsTheNodeWithoutConfirming() {
    ShardStorage shard = fixture.storage.openShard(0);
    fixture.disk.failNextSync(SimulatedDisk.SyncFailure.CACHE_WRITES);
    shard.appendRecord(StorageFixture.createAppend(shard, NAME, new byte[1]));
    fixture.waitUntil(() -> !fixture.machine.isRunning());
    assertThat(fixture.machine.getProcess().getFailure()).hasMessageContaining("write-ahead log");
    assertThat(shard.getDurableSequence()).isZero();
    assertThat(fixture.durableEvents).isEmpty();
  }

  /** Damage anywhere is reported, or else leaves the entries intact. */
  @Test
  void randomCorruptionNeverYieldsWrongEntries() throws IOException {
    StorageFixture small = new StorageFixture();
    small.storage.writeIncarnation(1);
    small.appendEntries(0, NAME, 700);
    small.stop();
    SimulatedDisk.Snapshot intact = small.disk.takeSnapshot();
    RandomGenerator random = small.simulation.getRandom();
    int damagedCount = 0;
    for (int trial = 0; trial < 300; trial++) {
      small.disk.restoreSnapshot(intact);
      corruptRandomFile(small, random);
      DiskState state = small.restartAfterPowerLoss();
      long lastNumber = small.storage.openShard(0).getLogState(NAME).lastEntryNumber();
      assertThat(lastNumber == 700 || state.damaged() || !state.cleanShutdown()).isTrue();
      try {
        small.assertEntries(0, NAME, 1, lastNumber);
      } catch (CompletionException e) {
        assertThat(small.storage.openShard(0).getDamagedRanges()).as(e.toString()).isNotEmpty();
        damagedCount++;
      }
      small.machine.crash();
    }
    assertThat(damagedCount).isPositive();
  }

  private static void corruptRandomFile(StorageFixture target, RandomGenerator random)
      throws IOException {
    Disk disk = target.machine.startProcess().getDisk();
    List<String> names =
        disk.listFiles().stream().filter(name -> target.disk.getFileSize(name) > 0).toList();
    String name = names.get(random.nextInt(names.size()));
    try (DiskFile file = disk.openFile(name)) {
      long offset = random.nextLong(file.getSize());
      byte[] noise = new byte[random.nextInt(1, 64)];
      random.nextBytes(noise);
      switch (random.nextInt(6)) {
        case 0 -> disk.deleteFile(name);
        case 1 -> file.truncate(offset);
        default -> file.write(offset, ByteBuffer.wrap(noise));
      }
      file.sync();
    }
    disk.syncDirectory();
  }

  private void assertStartIsRefused(String expectedMessage) {
    fixture.machine.crash();
    AtomicBoolean diskChanged = new AtomicBoolean();
    fixture.disk.injectAfterOperations(0, () -> diskChanged.set(true));
    fixture.start();
    assertThat(fixture.machine.getProcess().getFailure()).hasMessageContaining(expectedMessage);
    assertThat(diskChanged).isFalse();
  }

  private void writeBatches(int batchCount) {
    for (int batch = 0; batch < batchCount; batch++) {
      fixture.appendEntries(0, NAME, 1);
    }
  }

  private void corruptBatch(long batchIndex) {
    long offset = batchIndex * BatchHeader.PAGE_BYTES + BatchHeader.SIZE_BYTES;
    fixture.disk.flipBit(fixture.listFiles(DataDirectory.WAL_PREFIX).getFirst(), 8 * offset);
  }
}

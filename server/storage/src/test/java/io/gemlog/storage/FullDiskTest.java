package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.runtime.Disk;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.FileSearch;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.storage.io.DataDirectory;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskTest {
  private static final List<LogName> NAMES =
      IntStream.range(0, 10).mapToObj(index -> LogName.of("doc/" + index)).toList();

  private final StorageFixture fixture = new StorageFixture();
  private final SplittableRandom random = new SplittableRandom(1);

  /** A tenth of each run is obsolete, and at the larger capacity a run exceeds the reserve. */
  @ParameterizedTest
  @ValueSource(ints = {600 << 10, 8 << 20})
  void deleteFreesSpaceAfterARestartOnAFullDisk(int capacityBytes) {
    long entryCount = fillDisk(capacityBytes);
    fixture.sync();
    fixture.restartAfterPowerLoss();

    fixture.commitOperation(NAMES.getFirst(), new WriteOperation.Delete());
    long fullRunBytes = fixture.getRunBytes();
    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(fixture.storage.getDiskSpace().isFull()).isFalse();
    assertThat(fixture.getRunBytes()).isLessThan(fullRunBytes * 93 / 100);
    NAMES.stream().skip(1).forEach(name -> fixture.assertEntries(0, name, 1, entryCount));
  }

  @Test
  void mostOfTheDiskHoldsData() {
    fillDisk(8 << 20);

    assertThat(fixture.getRunBytes()).isGreaterThan(6 << 20);
  }

  @Test
  void checkpointWaitsWhileAnotherProcessUsesAllSpace() {
    fixture.appendEntries(0, NAMES.getFirst(), 2_000);
    fixture.appendEntries(0, NAMES.getLast(), 100);
    fixture.runBackgroundWork();
    long fullRunBytes = fixture.getRunBytes();
    fixture.disk.setCapacityBytes(0);
    fixture.waitUntil(() -> fixture.storage.getDiskSpace() == DiskSpace.EXHAUSTED);

    fixture.commitOperation(NAMES.getFirst(), new WriteOperation.Delete());
    long pass = fixture.storage.requestErasure();
    fixture.simulation.runFor(Duration.ofMinutes(1));
    fixture.assertEntries(0, NAMES.getLast(), 1, 100);

    fixture.disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    fixture.waitUntil(() -> fixture.storage.getErasureStatus().completedPass() == pass);
    assertThat(fixture.storage.getDiskSpace()).isEqualTo(DiskSpace.AMPLE);
    assertThat(fixture.getRunBytes()).isLessThan(fullRunBytes / 10);
  }

  /** The trimmed entry is a tenth of its batch's entries, and most of its bytes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trimsWithinBatchesFreeSpaceWithOneRewrite(boolean full) {
    fixture.disk.setCapacityBytes(2 << 20);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    List<LogName> names = new ArrayList<>();
    while (full ? !fixture.storage.getDiskSpace().isFull() : names.size() < 100) {
      List<byte[]> payloads = new ArrayList<>(Collections.nCopies(9, new byte[1]));
      payloads.addFirst(createRandomBytes(4_000));
      names.add(LogName.of("batch/" + names.size()));
      fixture.commitOperation(
          names.getLast(), new WriteOperation.Append(EntryBatch.of(payloads), LogProperties.EMPTY));
      fixture.sync();
    }
    fixture.runBackgroundWork();
    long initialRunBytes = fixture.getRunBytes();

    names.forEach(name -> fixture.commitOperation(name, new WriteOperation.Trim(2)));
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(fixture.getRunBytes()).isLessThan(initialRunBytes / 4);
    assertThat(fixture.storage.getDiskSpace().isFull()).isFalse();
    List<String> runNames = fixture.listFiles(DataDirectory.RUN_PREFIX);
    fixture.restartAfterPowerLoss();
    fixture.runBackgroundWork();
    assertThat(fixture.listFiles(DataDirectory.RUN_PREFIX)).isEqualTo(runNames);
  }

  @Test
  void erasureCompletesOnADiskThatPropertiesHaveFilled() {
    fixture.disk.setCapacityBytes(4 << 20);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    for (int index = 0; !fixture.storage.getDiskSpace().isFull(); index++) {
      createLogWithProperty(index);
    }

    long pass = fixture.storage.requestErasure();

    fixture.waitUntil(() -> fixture.storage.getErasureStatus().completedPass() == pass);
  }

  @Test
  void entriesAreErasedWhileThePropertyRunsHaveNoRoomToMerge() {
    IntStream.range(0, 500).forEach(this::createLogWithProperty);
    fixture.runBackgroundWork();
    fixture.disk.setCapacityBytes(fixture.getRunBytes() * 5 / 2);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    fixture.storage.requestErasure();
    fixture.simulation.runFor(Duration.ofSeconds(10));
    fixture.appendEntries(0, NAMES.getFirst(), 1);
    fixture.commitOperation(NAMES.getFirst(), new WriteOperation.Delete());

    long pass = fixture.storage.requestErasure();
    fixture.simulation.runFor(Duration.ofSeconds(10));

    assertThat(FileSearch.findFilesWith(fixture.machine, "doc/0/0")).isEmpty();
    assertThat(fixture.storage.getErasureStatus().completedPass()).isEqualTo(pass);
  }

  @Test
  void erasureOfPropertiesNeitherFreesNorExhaustsAFullDisk() {
    int logCount = fillDiskWithPropertiesAndDeleteOne();

    long pass = fixture.storage.requestErasure();
    // Each step then outlasts a measurement of the free space.
    fixture.disk.setLatency(Delay.ofMicros(100_000, 1_500_000));
    for (int step = 0; step < 3_000; step++) {
      fixture.simulation.runFor(Duration.ofMillis(100));
      assertDiskIsAlmostFull();
    }

    assertThat(fixture.storage.getErasureStatus().completedPass()).isEqualTo(pass);
    assertOnlyTheDeletedPropertyIsErased(logCount);
  }

  @Test
  void powerLossAtAnyMomentOfThatErasureKeepsItsSpaceReserved() {
    int logCount = fillDiskWithPropertiesAndDeleteOne();
    fixture.stop();
    SimulatedDisk.Snapshot full = fixture.disk.takeSnapshot();
    boolean interrupted = true;
    for (int operationCount = 0; interrupted; operationCount++) {
      fixture.machine.losePower();
      fixture.disk.restoreSnapshot(full);
      fixture.start();
      fixture.disk.injectAfterOperations(operationCount, fixture.machine::losePower);
      eraseWhileAlmostFull();
      interrupted = !fixture.machine.isRunning();
      fixture.disk.cancelFaults();

      fixture.restartAfterPowerLoss();
      eraseWhileAlmostFull();

      assertOnlyTheDeletedPropertyIsErased(logCount);
    }
  }

  /** Every log, or every second, is deleted. Only in the first case the merged properties fit. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void deletesFreeTheSpaceOfTheirPropertiesOnAFullDisk(int stride) {
    int logCount = fillDiskWithProperties(4 << 20);

    for (int index = 0; index < logCount; index += stride) {
      fixture.commitOperation(LogName.of("property/" + index), new WriteOperation.Delete());
      fixture.sync();
    }
    fixture.simulation.runFor(Duration.ofSeconds(10));

    long propertyBytes =
        fixture.listFiles(DataDirectory.PROPERTIES_PREFIX).stream()
            .mapToLong(fixture.disk::getFileSize)
            .sum();
    // A disk with ample space keeps up to a quarter of obsolete bytes.
    assertThat(propertyBytes * 3 / 4).isLessThanOrEqualTo(2_100L * (logCount - logCount / stride));
    assertThat(fixture.storage.getDiskSpace()).isEqualTo(DiskSpace.AMPLE);
  }

  /** The summaries of deleted logs stand for the properties in index files of format 1. */
  @Test
  void erasureCompletesIfOnlyTheMergedIndexFits() throws IOException {
    fixture.settings = fixture.settings.with(StorageSettings.MEMTABLE_SIZE, "8MiB");
    fixture.restartAfterPowerLoss();
    LogProperties summary = LogProperties.of(Map.of("media-type-parameters", "x".repeat(250)));
    for (WriteOperation operation :
        List.of(
            new WriteOperation.Append(EntryBatch.EMPTY, summary), new WriteOperation.Delete())) {
      IntStream.range(0, 3_000)
          .forEach(index -> fixture.commitOperation(LogName.of("log/" + index), operation));
      fixture.stop();
      fixture.start();
    }
    // The segments are empty. Otherwise the erasure would gain their space.
    fixture.machine.losePower();
    Disk disk = fixture.machine.startProcess().getDisk();
    for (String segment : fixture.listFiles(DataDirectory.WAL_PREFIX)) {
      disk.deleteFile(segment);
    }
    disk.syncDirectory();
    fixture.restartAfterPowerLoss();
    fixture.simulation.runFor(Duration.ofSeconds(5));
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + (500 << 10));
    fixture.simulation.runFor(Duration.ofSeconds(2));

    long pass = fixture.storage.requestErasure();
    fixture.simulation.runFor(Duration.ofSeconds(30));

    assertThat(fixture.storage.getErasureStatus().completedPass()).isEqualTo(pass);
  }

  /** Nothing is reserved for this rebuild, as for that after an upgrade. */
  @Test
  void rebuildOfUnknownSizeKeepsTheReserveAndWaitsForMoreSpace() {
    IntStream.range(0, 500).forEach(this::createLogWithProperty);
    fixture.stop();
    String damaged = fixture.listFiles(DataDirectory.PROPERTIES_PREFIX).getFirst();
    fixture.disk.flipBit(damaged, 8 * fixture.disk.getFileSize(damaged) - 1);
    long largestRunBytes =
        fixture.listFiles(DataDirectory.RUN_PREFIX).stream()
            .mapToLong(fixture.disk::getFileSize)
            .max()
            .orElseThrow();
    fixture.disk.setCapacityBytes(fixture.getRunBytes() + largestRunBytes + (700 << 10));
    ReadCounter counter = new ReadCounter();
    fixture.diskWrapper = counter::wrapDisk;

    fixture.start();
    fixture.simulation.runFor(Duration.ofSeconds(5));
    counter.readCount.set(0);
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(fixture.storage.getDiskSpace().isFull()).isFalse();
    assertThat(counter.readCount).hasValue(0);
    IntStream.range(500, 520).forEach(this::createLogWithProperty);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    assertThat(fixture.listFiles(DataDirectory.PROPERTIES_PREFIX)).isEmpty();
    fixture.disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    fixture.simulation.runFor(Duration.ofSeconds(5));
    assertThat(fixture.listFiles(DataDirectory.PROPERTIES_PREFIX))
        .anyMatch(file -> fixture.disk.getFileSize(file) > 2_000L * 500);
  }

  /** Flushes continue during a merge of property runs, whose output counts as free space. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void propertiesFillADiskWithoutAFailedWrite(int capacityMebibytes) {
    fillDiskWithProperties(capacityMebibytes << 20);
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(fixture.machine.getProcess().getFailure()).isNull();
  }

  /** The merge starts while it fits, and another writer then takes the space. */
  @Test
  void propertyMergeThatRunsOutOfSpaceIsAbandoned() {
    AtomicBoolean shrinkDisk = shrinkDiskAtCreation(DataDirectory.PROPERTIES_PREFIX, 200 << 10);
    IntStream.range(0, 110).forEach(this::createLogWithProperty);
    fixture.stop();
    fixture.start();
    fixture.simulation.runFor(Duration.ofSeconds(5));

    shrinkDisk.set(true);
    long pass = fixture.storage.requestErasure();
    fixture.simulation.runFor(Duration.ofSeconds(10));

    assertThat(shrinkDisk).isFalse();
    assertThat(fixture.machine.getProcess().getFailure()).isNull();
    assertThat(fixture.storage.getErasureStatus().completedPass()).isEqualTo(pass);
  }

  /** An erasure creates a segment, flushes, merges and saves checkpoints. Each step fails once. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backgroundWriteWaitsIfAnotherProcessFillsTheDisk(boolean losesPower) {
    fixture.settings = fixture.settings.with(StorageSettings.WAL_SEGMENT_SIZE, "128KiB");
    fixture.appendEntries(0, NAMES.getFirst(), 300);
    fixture.stop();
    SimulatedDisk.Snapshot snapshot = fixture.disk.takeSnapshot();
    AtomicBoolean filled = new AtomicBoolean(true);
    for (int operationCount = 0; filled.getAndSet(false); operationCount++) {
      fixture.machine.losePower();
      fixture.disk.restoreSnapshot(snapshot);
      fixture.start();
      createLogWithProperty(0);
      fixture.appendEntries(0, NAMES.getFirst(), 10);
      fixture.disk.injectAfterOperations(
          operationCount,
          () -> {
            filled.set(true);
            fixture.disk.setCapacityBytes(0);
          });
      long pass = fixture.storage.requestErasure();
      fixture.simulation.runFor(Duration.ofSeconds(3));
      fixture.disk.cancelFaults();
      assertThat(fixture.machine.getProcess().getFailure()).isNull();
      fixture.assertEntries(0, NAMES.getFirst(), 1, 310);

      fixture.disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
      if (!losesPower) {
        fixture.waitUntil(() -> fixture.storage.getErasureStatus().completedPass() == pass);
        assertThat(fixture.listFiles(DataDirectory.INDEX_PREFIX)).hasSize(1);
        assertThat(fixture.listFiles(DataDirectory.PROPERTIES_PREFIX)).hasSize(1);
      }
      assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
      fixture.assertEntries(0, NAMES.getFirst(), 1, 310);
    }
  }

  @Test
  void logWaitsIfAnotherProcessFillsTheDisk() {
    fixture.disk.setCapacityBytes(0);
    ShardStorage shard = fixture.storage.openShard(0);

    shard.appendRecord(
        StorageFixture.createAppend(shard, NAMES.getFirst(), createRandomBytes(32 << 10)));
    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(fixture.machine.getProcess().getFailure()).isNull();
    assertThat(shard.getDurableSequence()).isZero();
    assertThat(fixture.storage.getStallNanos()).isGreaterThan(Duration.ofSeconds(2).toNanos());
    fixture.disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    fixture.waitUntil(() -> shard.getDurableSequence() == 1);
    shard.commitNextRecord();
    fixture.appendEntries(0, NAMES.getLast(), 2);
    fixture.sync();
    assertThat(fixture.restartAfterPowerLoss().damaged()).isFalse();
    assertThat(fixture.storage.openShard(0).getLogState(NAMES.getFirst()).exists()).isTrue();
    fixture.assertEntries(0, NAMES.getLast(), 1, 2);
  }

  @Test
  void stopDoesNotWaitForTheSpaceThatTheLogNeeds() {
    fixture.disk.setCapacityBytes(0);
    ShardStorage shard = fixture.storage.openShard(0);
    shard.appendRecord(
        StorageFixture.createAppend(shard, NAMES.getFirst(), createRandomBytes(32 << 10)));
    fixture.simulation.runFor(Duration.ofSeconds(1));

    fixture.storage.close(() -> {});

    fixture.waitUntil(() -> !fixture.machine.isRunning());
  }

  @Test
  void flushIsRetriedIfSpaceIsFreedDirectlyAfterItsFailure() {
    AtomicBoolean shrinkDisk = shrinkDiskAtCreation(DataDirectory.RUN_PREFIX, 0);
    UnaryOperator<Disk> shrinkingWrapper = fixture.diskWrapper;
    fixture.diskWrapper =
        disk ->
            shrinkingWrapper.apply(
                (Disk)
                    Proxy.newProxyInstance(
                        Disk.class.getClassLoader(),
                        new Class<?>[] {Disk.class},
                        (_, method, arguments) -> {
                          if (method.getName().equals("getFreeBytes")) {
                            fixture.disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
                          }
                          return method.invoke(disk, arguments);
                        }));
    fixture.restartAfterPowerLoss();
    fixture.appendEntries(0, NAMES.getFirst(), 1);
    shrinkDisk.set(true);

    fixture.storage.requestErasure();
    fixture.runBackgroundWork();

    assertThat(fixture.machine.getProcess().getFailure()).isNull();
  }

  /** A volume without inodes, or an exceeded quota, still reports free bytes. */
  @Test
  void flushThatLacksSpaceDespiteFreeBytesCountsAsAStall() {
    AtomicBoolean failing = new AtomicBoolean();
    fixture.diskWrapper =
        disk ->
            (Disk)
                Proxy.newProxyInstance(
                    Disk.class.getClassLoader(),
                    new Class<?>[] {Disk.class},
                    (_, method, arguments) -> {
                      if (failing.get()
                          && method.getName().equals("openFile")
                          && arguments[0].toString().startsWith(DataDirectory.RUN_PREFIX)) {
                        throw new IOException("No space left on device");
                      }
                      return method.invoke(disk, arguments);
                    });
    fixture.restartAfterPowerLoss();
    fixture.appendEntries(0, NAMES.getFirst(), 1);
    failing.set(true);

    fixture.storage.requestErasure();
    fixture.simulation.runFor(Duration.ofSeconds(10));

    assertThat(fixture.storage.getStallNanos()).isGreaterThan(Duration.ofSeconds(5).toNanos());
    failing.set(false);
    fixture.simulation.runFor(Duration.ofSeconds(3));
    assertThat(fixture.storage.getStallNanos()).isZero();
    fixture.assertEntries(0, NAMES.getFirst(), 1, 1);
  }

  @Test
  void segmentThatTakesTheLastInodeIsCreatedAgainLater() {
    AtomicBoolean failing = new AtomicBoolean();
    AtomicBoolean failed = new AtomicBoolean();
    fixture.diskWrapper =
        disk ->
            (Disk)
                Proxy.newProxyInstance(
                    Disk.class.getClassLoader(),
                    new Class<?>[] {Disk.class},
                    (_, method, arguments) -> {
                      if (failing.get()
                          && method.getName().equals("openFile")
                          && arguments[0].toString().startsWith("expect-")) {
                        failed.set(true);
                        throw new IOException("No space left on device");
                      }
                      return method.invoke(disk, arguments);
                    });
    fixture.restartAfterPowerLoss();
    fixture.appendEntries(0, NAMES.getFirst(), 1);
    failing.set(true);

    long pass = fixture.storage.requestErasure();
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(failed).isTrue();
    assertThat(fixture.machine.getProcess().getFailure()).isNull();
    failing.set(false);
    fixture.waitUntil(() -> fixture.storage.getErasureStatus().completedPass() >= pass);
    fixture.restartAfterPowerLoss();
    fixture.assertEntries(0, NAMES.getFirst(), 1, 1);
  }

  @Test
  void storageClosesWhileAFlushWaitsForSpace() {
    AtomicBoolean shrinkDisk = shrinkDiskAtCreation(DataDirectory.RUN_PREFIX, 0);
    fixture.settings = fixture.settings.with(StorageSettings.WAL_SEGMENT_SIZE, "128KiB");
    fixture.machine.losePower();
    fixture.disk.wipe();
    fixture.start();
    fixture.storage.writeIncarnation(1);
    shrinkDisk.set(true);
    fixture.appendEntries(0, NAMES.getFirst(), 120);
    fixture.simulation.runFor(Duration.ofSeconds(3));
    assertThat(shrinkDisk).isFalse();
    assertThat(fixture.listFiles(DataDirectory.RUN_PREFIX)).isEmpty();

    fixture.stop();

    fixture.disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    assertThat(fixture.restartAfterPowerLoss().cleanShutdown()).isTrue();
    fixture.assertEntries(0, NAMES.getFirst(), 1, 120);
  }

  @Test
  void storageClosesWhileWaitingFlushesDelayItsSyncs() {
    AtomicBoolean shrinkDisk = shrinkDiskAtCreation(DataDirectory.RUN_PREFIX, 0);
    fixture.settings = fixture.settings.with(StorageSettings.WAL_SEGMENT_SIZE, "128KiB");
    fixture.machine.losePower();
    fixture.disk.wipe();
    fixture.start();
    fixture.storage.writeIncarnation(1);
    shrinkDisk.set(true);
    ShardStorage shard = fixture.storage.openShard(0);
    for (int count = 0; count < 6 && shard.getDurableSequence() == count; count++) {
      shard.appendRecord(
          StorageFixture.createAppend(shard, NAMES.getFirst(), createRandomBytes(16 << 10)));
      shard.commitNextRecord();
      fixture.simulation.runFor(Duration.ofMillis(20));
    }
    long lastSequence = shard.getLastSequence();
    assertThat(shard.getDurableSequence()).isLessThan(lastSequence);

    fixture.stop();

    fixture.disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    assertThat(fixture.restartAfterPowerLoss().cleanShutdown()).isTrue();
    assertThat(fixture.storage.openShard(0).getLastSequence()).isEqualTo(lastSequence);
  }

  /**
   * Returns a flag. From the next start, and once it is set, the next file with {@code prefix} is
   * created on a disk with only {@code freeBytes}.
   */
  private AtomicBoolean shrinkDiskAtCreation(String prefix, int freeBytes) {
    AtomicBoolean shrinkDisk = new AtomicBoolean();
    fixture.diskWrapper =
        disk ->
            (Disk)
                Proxy.newProxyInstance(
                    Disk.class.getClassLoader(),
                    new Class<?>[] {Disk.class},
                    (_, method, arguments) -> {
                      if (method.getName().equals("openFile")
                          && arguments[0].toString().startsWith(prefix)
                          && shrinkDisk.getAndSet(false)) {
                        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + freeBytes);
                      }
                      return method.invoke(disk, arguments);
                    });
    return shrinkDisk;
  }

  private void eraseWhileAlmostFull() {
    fixture.storage.requestErasure();
    for (int step = 0; step < 500 && fixture.machine.isRunning(); step++) {
      assertDiskIsAlmostFull();
      fixture.simulation.runFor(Duration.ofMillis(10));
    }
  }

  private void assertDiskIsAlmostFull() {
    assertThat(fixture.storage.getDiskSpace()).isIn(DiskSpace.LOW, DiskSpace.FULL);
  }

  private void assertOnlyTheDeletedPropertyIsErased(int logCount) {
    assertThat(FileSearch.findFilesWith(fixture.machine, "secret!")).isEmpty();
    assertThat(fixture.listFiles(DataDirectory.PROPERTIES_PREFIX))
        .anyMatch(file -> fixture.disk.getFileSize(file) > 2_000L * logCount);
    fixture.restartAfterPowerLoss();
    ShardStorage shard = fixture.storage.openShard(0);
    LogName kept =
        fixture.runQuery(callback -> shard.loadProperties(LogName.of("property/0"), callback));
    assertThat(shard.findProperties(kept)).isNotNull().isNotEqualTo(LogProperties.EMPTY);
  }

  /** Returns the number of remaining logs. */
  private int fillDiskWithPropertiesAndDeleteOne() {
    LogName deleted = LogName.of("deleted");
    fixture.commitOperation(
        deleted,
        new WriteOperation.Append(EntryBatch.EMPTY, LogProperties.of(Map.of("key", "secret!"))));
    int logCount = fillDiskWithProperties(4 << 20);
    fixture.commitOperation(deleted, new WriteOperation.Delete());
    return logCount;
  }

  /** Returns the number of logs. */
  private int fillDiskWithProperties(int capacityBytes) {
    fixture.disk.setCapacityBytes(capacityBytes);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    int logCount = 0;
    while (!fixture.storage.getDiskSpace().isFull()) {
      createLogWithProperty(logCount++);
    }
    return logCount;
  }

  private void createLogWithProperty(int index) {
    String value = Base64.getEncoder().encodeToString(createRandomBytes(1_500));
    fixture.commitOperation(
        LogName.of("property/" + index),
        new WriteOperation.Append(EntryBatch.EMPTY, LogProperties.of(Map.of("key", value))));
    fixture.sync();
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Returns the number of entries in each log. */
  private long fillDisk(int capacityBytes) {
    fixture.disk.setCapacityBytes(capacityBytes);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    long entryCount = 0;
    while (!fixture.storage.getDiskSpace().isFull()) {
      NAMES.forEach(name -> fixture.appendEntries(0, name, 5));
      entryCount += 5;
    }
    return entryCount;
  }
}

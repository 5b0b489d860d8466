package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.simulation.FileSearch;
import io.gemlog.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail("nothing reserves the room to merge all property runs")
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
    assertThat(fixture.storage.getErasureStatus().completedPass()).isZero();
    fixture.disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    fixture.waitUntil(() -> fixture.storage.getErasureStatus().completedPass() == pass);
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

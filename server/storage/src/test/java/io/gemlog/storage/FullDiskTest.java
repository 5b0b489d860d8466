package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskTest {
  private static final List<LogName> NAMES =
      IntStream.range(0, 10).mapToObj(index -> LogName.of("doc/" + index)).toList();

  private final StorageFixture fixture = new StorageFixture();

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

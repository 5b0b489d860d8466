package io.gemlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.gemlog.runtime.Disk;
import io.gemlog.runtime.DiskFile;
import io.gemlog.simulation.SimulatedDisk.SyncFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private static final int SECTOR_BYTES = 512;
  private static final int TRIAL_COUNT = 200;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine machine = simulation.addMachine("machine");
  private Disk disk = machine.startProcess().getDisk();

  @Test
  void keepsUnsyncedWritesAfterCrash() throws IOException {
    writeSectors(1);

    machine.crash();
    disk = machine.startProcess().getDisk();

    assertThat(readSectors()).isEqualTo("11");
  }

  @Test
  void dropsKeepsAndTearsUnsyncedWritesAtPowerLoss() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      writeSectors(1).sync();
      disk.syncDirectory();
      writeSectors(2);
      cyclePower();
      outcomes.add(readSectors());
    }

    assertThat(outcomes).containsExactlyInAnyOrder("11", "12", "21", "22");
  }

  @Test
  void undoesUnsyncedRenameAtomically() throws IOException {
    Set<List<String>> outcomes = new HashSet<>();
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      disk.deleteFile("renamed");
      writeSectors(1).sync();
      disk.syncDirectory();
      disk.renameFile("file", "renamed");
      cyclePower();
      outcomes.add(disk.listFiles());
    }

    assertThat(outcomes).containsExactlyInAnyOrder(List.of("file"), List.of("renamed"));
  }

  @Test
  void abandonsWritesOfFailedSync() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      writeSectors(1).sync();
      disk.syncDirectory();
      DiskFile file = writeSectors(2);
      machine.getDisk().failNextSync(SyncFailure.CACHE_WRITES);
      assertThatIOException().isThrownBy(file::sync);
      file.sync();
      assertThat(readSectors()).isEqualTo("22");
      cyclePower();
      outcomes.add(readSectors());
    }

    assertThat(outcomes).contains("11");
  }

  @Test
  void interruptsTaskBetweenOperations() throws IOException {
    machine.getDisk().injectAfterOperations(2, machine::crash);
    disk.createWorker("writer", 1)
        .execute(
            () -> {
              try {
                writeSectors(1);
                writeSectors(2);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });

    simulation.runUntil(() -> !machine.isRunning(), Duration.ofSeconds(1));
    disk = machine.startProcess().getDisk();

    assertThat(readSectors()).isEqualTo("11");
  }

  @Test
  void runsTasksInOrderAfterStall() {
    List<Integer> order = new ArrayList<>();
    Executor worker = disk.createWorker("writer", 1);
    machine.getDisk().stall(Duration.ofSeconds(2));
    List.of(1, 2, 3).forEach(task -> worker.execute(() -> order.add(task)));

    simulation.runFor(Duration.ofMillis(1_999));
    assertThat(order).isEmpty();
    simulation.runFor(Duration.ofMillis(100));
    assertThat(order).containsExactly(1, 2, 3);
  }

  @Test
  void refusesGrowthWhenFull() {
    machine.getDisk().setCapacityBytes(SECTOR_BYTES);

    assertThatIOException().isThrownBy(() -> writeSectors(1)).withMessageContaining("No space");
  }

  @Test
  void restoresSnapshotAndFlipsBit() throws IOException {
    writeSectors(1);
    SimulatedDisk.Snapshot snapshot = machine.getDisk().takeSnapshot();
    writeSectors(2).sync();

    machine.crash();
    machine.getDisk().restoreSnapshot(snapshot);
    machine.getDisk().flipBit("file", 1);
    cyclePower();

    assertThat(readSectors()).isEqualTo("31");
  }

  @Test
  void observerAndDurableSnapshotSeeOnlySyncedWrites() throws IOException {
    List<Byte> syncedValues = new ArrayList<>();
    machine.getDisk().setSyncObserver(bytes -> syncedValues.add(bytes[0]));
    writeSectors(1).sync();
    disk.syncDirectory();
    writeSectors(2);

    machine.crash();
    machine.getDisk().restoreSnapshot(machine.getDisk().takeDurableSnapshot());
    cyclePower();

    assertThat(syncedValues).containsExactly((byte) 1);
    assertThat(readSectors()).isEqualTo("11");
  }

  private void cyclePower() {
    machine.losePower();
    disk = machine.startProcess().getDisk();
  }

  private DiskFile writeSectors(int value) throws IOException {
    byte[] bytes = new byte[2 * SECTOR_BYTES];
    Arrays.fill(bytes, (byte) value);
    DiskFile file = disk.openFile("file");
    file.write(0, ByteBuffer.wrap(bytes));
    return file;
  }

  /** Returns the first byte of each sector as a digit. */
  private String readSectors() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(2 * SECTOR_BYTES);
    disk.openFile("file").read(0, buffer);
    return "" + buffer.get(0) + buffer.get(SECTOR_BYTES);
  }
}

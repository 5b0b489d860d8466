package io.gemlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.simulation.ChecksumPreservingMutation;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.simulation.SimulatedMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A Raft log with valid checksums and arbitrary contents loads, is set aside, or is refused. */
class MalformedLogFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("gemlog.fuzz.seeds", 1_000);
  private static final String FILE_NAME = "raft.log";

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void malformedContentsFailCleanly() {
    SimulatedGroup group = new SimulatedGroup(1, 1).bootstrapCluster(2);
    group.simulation.runFor(Duration.ofSeconds(1));
    group.simulation.getMachines().forEach(SimulatedMachine::losePower);
    SimulatedMachine machine = group.machines.getFirst();
    SimulatedDisk disk = machine.getDisk();
    SimulatedDisk.Snapshot intactDisk = disk.takeSnapshot();
    int refusalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      disk.restoreSnapshot(intactDisk);
      SplittableRandom random = new SplittableRandom(seed);
      long offset =
          random.nextLong(disk.getFileSize(FILE_NAME) - ChecksumPreservingMutation.MAX_LENGTH);
      ChecksumPreservingMutation.mutateFile(disk, FILE_NAME, offset, random);
      try {
        group.startController(0);
      } catch (RuntimeException | OutOfMemoryError e) {
        throw new AssertionError("failed with seed=" + seed, e);
      }
      if (!machine.isRunning()) {
        assertThat(machine.getProcess().getFailure()).hasCauseInstanceOf(IOException.class);
        refusalCount++;
      }
      machine.losePower();
    }
    assertThat(refusalCount).as("mutations that passed the checksums only").isPositive();
  }
}

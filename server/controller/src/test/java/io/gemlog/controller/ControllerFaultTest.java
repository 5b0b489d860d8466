package io.gemlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.Reconfiguration;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults on the Raft group. {@code -Dgemlog.seeds=N} runs more seeds. */
class ControllerFaultTest {
  private static final int FAULT_COUNT = 25;

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("gemlog.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void neverPublishesTwoValuesForOneVersion(long seed) {
    runFaults(seed);
  }

  @Test
  void replaysASeedExactly() {
    assertThat(runFaults(1)).isEqualTo(runFaults(1));
  }

  private static long runFaults(long seed) {
    SimulatedGroup group = new SimulatedGroup(seed, seed % 2 == 0 ? 3 : 5).bootstrapCluster(4);
    Map<Long, String> reasonsByVersion = new HashMap<>();
    RandomGenerator random = group.simulation.getRandom();
    group.awaitFullGroup();
    List<SimulatedDisk.Snapshot> oldDisks =
        group.machines.stream().map(machine -> machine.getDisk().takeSnapshot()).toList();
    for (int fault = 0; fault < FAULT_COUNT; fault++) {
      int index = random.nextInt(group.machines.size());
      SimulatedMachine machine = group.machines.get(index);
      switch (random.nextInt(8)) {
        case 0 -> machine.crash();
        case 1 -> machine.getDisk().injectAfterOperations(random.nextInt(1, 8), machine::losePower);
        case 2 -> group.machines.forEach(SimulatedMachine::losePower);
        case 3 -> group.simulation.getNetwork().partition(List.of(machine));
        case 4 -> machine.getDisk().stall(Duration.ofMillis(random.nextInt(2000)));
        case 5 ->
            group
                .simulation
                .getNetwork()
                .cutLink(machine, group.machines.get((index + 1) % group.machines.size()));
        default -> {
          // The guarantee covers one old or empty disk at a time.
          repairAndCheck(group, reasonsByVersion);
          machine.crash();
          if (random.nextBoolean()) {
            machine.getDisk().wipe();
          } else {
            machine.getDisk().restoreSnapshot(oldDisks.get(index));
          }
        }
      }
      for (int decision = random.nextInt(6); decision > 0; decision--) {
        group.tryDecide(Duration.ofMillis(random.nextInt(400)));
      }
      if (random.nextBoolean()) {
        endFaults(group);
      }
    }
    repairAndCheck(group, reasonsByVersion);
    return group.simulation.getTraceHash();
  }

  private static void endFaults(SimulatedGroup group) {
    group.simulation.getNetwork().healAllLinks();
    for (int index = 0; index < group.machines.size(); index++) {
      group.machines.get(index).getDisk().cancelFaults();
      if (!group.machines.get(index).isRunning()) {
        group.startController(index);
      }
    }
  }

  private static void repairAndCheck(SimulatedGroup group, Map<Long, String> reasonsByVersion) {
    endFaults(group);
    group.awaitFullGroup();
    group.checkProgress();
    for (Reconfiguration change : group.awaitResult(group.admin.getStatus()).reconfigurations()) {
      assertThat(change.reason())
          .isEqualTo(reasonsByVersion.computeIfAbsent(change.version(), _ -> change.reason()));
    }
  }
}

package io.gemlog.controller;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedNetwork;
import io.gemlog.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One controller returns to old disks at any time, also during elections and while others are
 * paused, cut off or down. {@code -Dgemlog.seeds=N} runs more seeds.
 */
class ArbiterFaultTest {
  private static final int FAULT_COUNT = 80;

  static LongStream getSeeds() {
    return ControllerFaultTest.getSeeds();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void oldDiskCausesNoSecondLeaderAndNoRollback(long seed) {
    SimulatedGroup group = new SimulatedGroup(seed, seed % 2 == 0 ? 3 : 5).bootstrapCluster(4);
    group.awaitFullGroup();
    SimulatedNetwork network = group.simulation.getNetwork();
    network.addObserver(new LeaderChecker());
    RandomGenerator random = group.simulation.getRandom();
    int faultyIndex = random.nextInt(group.machines.size());
    SimulatedMachine faulty = group.machines.get(faultyIndex);
    SimulatedDisk.Snapshot oldDisk = faulty.getDisk().takeSnapshot();
    for (int fault = 0; fault < FAULT_COUNT; fault++) {
      List<SimulatedMachine> chosen =
          group.getNodeMachines().stream().filter(_ -> random.nextInt(3) == 0).toList();
      switch (random.nextInt(5)) {
        case 0 -> oldDisk = faulty.getDisk().takeSnapshot();
        case 1 -> {
          network.healAllLinks();
          network.partition(chosen);
        }
        case 2 -> chosen.forEach(machine -> pauseProcess(group, machine.getProcess()));
        case 3 -> {
          group.getNodeMachines().forEach(SimulatedMachine::losePower);
          network.healAllLinks();
          group.startMachinesExcept(chosen.toArray(SimulatedMachine[]::new));
        }
        default -> group.startMachinesExcept();
      }
      if (faulty.isRunning() && random.nextBoolean()) {
        faulty.losePower();
        faulty.getDisk().restoreSnapshot(oldDisk);
        group.startController(faultyIndex);
      }
      for (int decision = 0; decision < 3; decision++) {
        group.tryDecide(Duration.ofMillis(random.nextInt(600)));
      }
    }
    network.healAllLinks();
    group.startMachinesExcept();
    group.checkProgress();
    group.awaitFullGroup();
  }

  private static void pauseProcess(SimulatedGroup group, SimulatedProcess process) {
    process.pause();
    group.simulation.schedule(
        Duration.ofMillis(group.simulation.getRandom().nextInt(2_000)), process::resume);
  }

  /** Checks that a term has one leader, which has every decision published before it led. */
  private static final class LeaderChecker implements SimulatedNetwork.MessageObserver {
    private final NavigableMap<Long, SimulatedProcess> leadersByTerm = new TreeMap<>();
    private final Map<SimulatedProcess, Long> minViewIndexes = new HashMap<>();
    private long publishedIndex;

    @Override
    public void onSend(SimulatedMachine source, SimulatedMachine target, Message message) {
      SimulatedProcess sender = source.getProcess();
      if (message instanceof Leadership(long term)) {
        if (leadersByTerm.ceilingKey(term) == null) {
          minViewIndexes.clear();
          minViewIndexes.put(sender, publishedIndex);
        }
        assertThat(leadersByTerm.computeIfAbsent(term, _ -> sender))
            .as("the leader of term=%d", term)
            .isSameAs(sender);
      } else if (message instanceof ViewUpdate(ClusterDelta delta)) {
        assertThat(delta.index())
            .isGreaterThanOrEqualTo(requireNonNullElse(minViewIndexes.remove(sender), 0L));
        publishedIndex = Math.max(publishedIndex, delta.index());
      }
    }
  }
}

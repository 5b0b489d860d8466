package io.gemlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void bootstrapsOnceAndSurvivesPowerLossOfAllControllers(int controllerCount) {
    SimulatedGroup group = new SimulatedGroup(1, controllerCount).bootstrapCluster(12);
    assertThat(group.awaitResult(group.admin.getStatus()).isAtFullStrength()).isTrue();
    assertThat(group.awaitResult(group.admin.bootstrap(12, 3))).contains("shardCount=12");
    assertThatThrownBy(() -> group.awaitResult(group.admin.bootstrap(13, 3)))
        .hasMessageContaining("does not match shardCount=12");
    group.checkProgress();

    group.machines.forEach(SimulatedMachine::losePower);
    IntStream.range(0, controllerCount).forEach(group::startController);

    group.checkProgress();
    assertThat(group.awaitResult(group.admin.getView()).getShard(0).version()).isEqualTo(3);
  }

  @Test
  void bootstrapNamesTheMissingController() {
    SimulatedGroup group = new SimulatedGroup(1, 3);
    group.machines.get(2).crash();
    assertThatThrownBy(() -> group.awaitResult(group.admin.bootstrap(4, 3)))
        .hasMessageContaining("is missing [controller3:1]");
  }

  @Test
  void failsOverWithinASimulatedSecond() {
    for (long seed = 0; seed < 30; seed++) {
      SimulatedGroup group = new SimulatedGroup(seed, 3).bootstrapCluster(4);
      group.awaitFullGroup();
      group.machines.get(group.getLeaderIndex()).losePower();
      assertThat(group.tryDecide(Duration.ofMillis(800))).as("seed=%d", seed).isTrue();
    }
  }

  @Test
  void decidesWhileEverySyncIsSlowerThanTheElectionTimeout() {
    SimulatedGroup group = new SimulatedGroup(2, 3).bootstrapCluster(4);
    group.awaitFullGroup();
    int leaderIndex = group.getLeaderIndex();
    group.machines.forEach(machine -> machine.getDisk().setLatency(Delay.ofMillis(400, 500)));
    long term = group.servers.getFirst().getLeaderTerm();
    group.checkProgress();
    assertThat(group.servers.getFirst().getLeaderTerm()).isEqualTo(term);

    group.machines.get(leaderIndex).crash();
    group.checkProgress();
  }

  @Test
  void decidesLargeBatchesAndCompactsTheLog() {
    SimulatedGroup group = new SimulatedGroup(3, 3).bootstrapCluster(15_000);
    group.awaitFullGroup();
    SimulatedMachine lagging = group.machines.get((group.getLeaderIndex() + 1) % 3);
    group.simulation.getNetwork().partition(List.of(lagging));
    for (int round = 0; round < 8; round++) {
      group.decideAllShards();
    }
    group.simulation.runFor(Duration.ofSeconds(5));
    group.simulation.getNetwork().healAllLinks();
    group.awaitFullGroup();
    assertThat(group.machines)
        .allSatisfy(machine -> assertThat(machine.getDisk().getUsedBytes()).isLessThan(8 << 20));

    group.machines.get((group.machines.indexOf(lagging) + 1) % 3).crash();
    group.checkProgress();
  }

  @Test
  void oldDiskCannotOutvoteAMissingController() {
    SimulatedGroup group = new SimulatedGroup(4, 3);

    group.bootstrapCluster(4);
    group.awaitFullGroup();
    SimulatedDisk.Snapshot oldDisk = group.machines.get(1).getDisk().takeSnapshot();
    group.machines.get(2).crash();
    group.checkProgress();
    group.machines.get(0).crash();
    group.machines.get(1).crash();
    group.machines.get(1).getDisk().restoreSnapshot(oldDisk);
    group.startController(1);
    group.startController(2);

    assertThatThrownBy(() -> group.awaitResult(group.admin.getStatus()))
        .hasMessageContaining("an old disk has lost entries")
        .hasMessageContaining("force-recovery");
    group.startController(0);
    group.checkProgress();
  }

  @Test
  void forcedRecoveryAdoptsTheServersView() {
    SimulatedGroup group = new SimulatedGroup(5, 3).bootstrapCluster(4);
    group.awaitFullGroup();
    group.machines.get(2).crash();
    group.checkProgress();
    group.machines.get(0).crash();
    group.machines.get(1).crash();
    group.startController(2);

    group.awaitResult(group.admin.forceRecovery());
    group.checkProgress();
    assertThat(group.servers.getFirst().view.getShard(0).version()).isEqualTo(3);

    group.startController(0);
    group.startController(1);
    group.awaitFullGroup();
    group.machines.get(2).crash();
    group.checkProgress();
  }

  @Test
  void refusesToServeALogBehindTheServers() {
    SimulatedGroup group = new SimulatedGroup(6, 3).bootstrapCluster(4);
    group.awaitFullGroup();
    List<SimulatedDisk.Snapshot> oldDisks =
        group.machines.stream().map(machine -> machine.getDisk().takeSnapshot()).toList();
    group.checkProgress();
    group.machines.forEach(SimulatedMachine::crash);
    for (int index = 0; index < 3; index++) {
      group.machines.get(index).getDisk().restoreSnapshot(oldDisks.get(index));
      group.startController(index);
    }

    assertThat(group.tryDecide(Duration.ofSeconds(5))).isFalse();
    assertThatThrownBy(() -> group.awaitResult(group.admin.getStatus()))
        .hasMessageContaining("is behind a server");
    group.awaitResult(group.admin.forceRecovery());
    group.checkProgress();
  }

  @Test
  void corruptDiskRejoinsUnderANewIdentity() {
    SimulatedGroup group = new SimulatedGroup(7, 3).bootstrapCluster(4);
    group.awaitFullGroup();
    SimulatedMachine machine = group.machines.getFirst();
    machine.crash();
    machine
        .getDisk()
        .flipBit("raft.log", machine.getDisk().getFileSize("raft.log") * Byte.SIZE / 2);
    group.startController(0);
    group.awaitFullGroup();

    assertThat(machine.getDisk().listFiles()).contains("raft.log.corrupt");
    group.machines.get(1).crash();
    group.checkProgress();
  }

  @Test
  void replacesAControllerAtANewAddress() {
    SimulatedGroup group = new SimulatedGroup(8, 3).bootstrapCluster(4);
    group.awaitFullGroup();
    group.machines.getFirst().losePower();
    group.machines.set(0, group.simulation.addMachine("replacement"));
    group.addresses.set(0, new Address("replacement", 1));
    group.startController(0);
    group.awaitFullGroup();

    assertThat(group.awaitResult(group.admin.getView()).getControllers())
        .isEqualTo(group.addresses);
    group.machines.get(1).crash();
    group.checkProgress();
  }

  @Test
  void removesADeadControllerThatWasReplacedUnderANewId() {
    SimulatedGroup group = new SimulatedGroup(11, 3).bootstrapCluster(4);
    group.awaitFullGroup();
    assertThatThrownBy(() -> group.awaitResult(group.admin.removeController(1)))
        .hasMessageContaining("controller-1 is running");
    group.machines.getFirst().crash();
    assertThatThrownBy(() -> group.awaitResult(group.admin.removeController(1)))
        .hasMessageContaining("start its replacement first");
    group.machines.add(group.simulation.addMachine("controller4"));
    group.addresses.add(new Address("controller4", 1));
    group.startController(3);
    group.simulation.runFor(Duration.ofSeconds(3));

    assertThat(group.awaitResult(group.admin.removeController(1))).contains("voterCount=3");

    group.simulation.runFor(Duration.ofSeconds(1));
    assertThat(group.awaitResult(group.admin.getView()).getControllers())
        .isEqualTo(group.addresses.subList(1, 4));
    group.machines.get(1).crash();
    group.checkProgress();
  }

  @Test
  void refusesTheDiskOfAnotherCluster() {
    SimulatedGroup group = new SimulatedGroup(9, 1).bootstrapCluster(4);
    group.machines.getFirst().crash();
    SimulatedProcess process =
        group
            .machines
            .getFirst()
            .startNode(
                Controller::start, group.createSettings(0).with(NodeSettings.CLUSTER_ID, "other"));
    assertThat(process.getFailure()).hasMessageContaining("clusterId=test: expected other");
  }

  @Test
  void reportsBlockedShardsUntilTheirDisksAreDeclaredLost() {
    SimulatedGroup group = new SimulatedGroup(10, 3).bootstrapCluster(2);
    assertThatThrownBy(() -> group.awaitResult(group.admin.declareLost(1)))
        .hasMessageContaining("is running");
    group.simulation.getMachines().stream()
        .filter(machine -> machine.getName().startsWith("server"))
        .forEach(SimulatedMachine::crash);
    group.simulation.runFor(Duration.ofSeconds(50));
    assertThat(group.awaitResult(group.admin.getStatus()).blockedShards())
        .extracting(BlockedShard::command)
        .containsExactly("gemlog admin wait", "gemlog admin wait");
    group.simulation.runFor(Duration.ofSeconds(10));
    assertThat(group.awaitResult(group.admin.getStatus()).blockedShards().getFirst().command())
        .isEqualTo("gemlog admin declare-lost server-1");
    assertThatThrownBy(() -> group.awaitResult(group.admin.salvage(0)))
        .hasMessageContaining("needs no salvage");

    group.servers.forEach(server -> group.awaitResult(group.admin.declareLost(server.id)));
    assertThat(group.awaitResult(group.admin.getStatus()).blockedShards())
        .extracting(BlockedShard::command)
        .containsExactly("gemlog admin salvage 0", "gemlog admin salvage 1");
  }
}

package io.gemlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BareMajorityTest {
  private static SimulatedGroup startGroup(int controllerCount) {
    SimulatedGroup group = new SimulatedGroup(1, controllerCount).bootstrapCluster(4);
    group.awaitFullGroup();
    return group;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void majoritySufficesAfterAPowerCutWithAServerMissing(int controllerCount) {
    SimulatedGroup group = startGroup(controllerCount);
    group.checkProgress();
    group.getNodeMachines().forEach(SimulatedMachine::losePower);

    IntStream.range(controllerCount / 2, controllerCount).forEach(group::startController);
    group.simulation.runFor(Duration.ofSeconds(30));
    group.servers.subList(0, 2).forEach(ScriptedServer::startProcess);

    checkProgressWithout(group, 3);
  }

  /**
   * The shard waits for its missing members until the group has decided that they are lost. It is
   * then fenced, and the group decides a report of its recovery.
   */
  private static void checkProgressWithout(SimulatedGroup group, int... serverIds) {
    for (int serverId : serverIds) {
      assertThat(group.tryDecide(Duration.ofSeconds(5))).isFalse();
      group.awaitResult(group.admin.declareLost(serverId));
    }
    ScriptedServer server = group.servers.getFirst();
    group.simulation.runFor(Duration.ofSeconds(5));
    assertThat(server.view.getShard(0).mayBeSuperseded()).isTrue();
    server.sendCommand(
        new Propose(
            server.getMember(),
            List.of(
                Proposal.ofFence(server.view.getShard(0), Proposal.Kind.UNCONFIRMED, "report"))));
    group.simulation.runUntil(
        () -> server.view.getShard(0).hasFenceState(Fence.State.UNCONFIRMED),
        SimulatedGroup.TIMEOUT);
    assertThat(group.awaitResult(group.admin.getStatus()).reconfigurations().getLast().reason())
        .isEqualTo("report");
  }

  @Test
  void arbitersOutliveASnapshot() {
    SimulatedGroup group = startGroup(3);
    SimulatedMachine missing = group.machines.getLast();
    missing.losePower();
    for (int decision = 0; decision < 4_200; decision++) {
      assertThat(group.tryDecide(SimulatedGroup.TIMEOUT)).isTrue();
    }
    group.getNodeMachines().forEach(SimulatedMachine::losePower);
    group.startMachinesExcept(missing);

    group.checkProgress();
    assertThat(group.servers.getFirst().machine.getDisk().getUsedBytes()).isLessThan(64 << 10);
  }

  @Test
  void completeGroupWritesNothingToTheServers() {
    SimulatedGroup group = startGroup(3);
    group.machines.forEach(machine -> machine.getDisk().setLatency(Delay.ofMicros(100, 500)));
    SimulatedDisk disk = group.servers.getFirst().machine.getDisk();
    long expectedBytes = disk.getUsedBytes();
    for (int decision = 0; decision < 50; decision++) {
      group.checkProgress();
    }
    assertThat(disk.getUsedBytes()).isEqualTo(expectedBytes);
  }

  @Test
  void electsWhileTheArbitersSyncSlowerThanTheElectionTimeout() {
    SimulatedGroup group = startGroup(3);
    group.servers.forEach(server -> server.machine.getDisk().setLatency(Delay.ofMillis(400, 500)));
    group.machines.get(group.getLeaderIndex()).losePower();
    group.checkProgress();
  }

  @Test
  void bareMajorityWithoutArbitersNamesWhatIsMissing() {
    SimulatedGroup group = startGroup(3);
    SimulatedMachine missing = group.machines.get((group.getLeaderIndex() + 1) % 3);
    missing.losePower();
    group.servers.subList(1, 3).forEach(server -> server.machine.losePower());

    assertThat(group.tryDecide(Duration.ofSeconds(5))).isFalse();
    assertThatThrownBy(() -> group.awaitResult(group.admin.getStatus()))
        .hasMessageContaining("or a majority of arbiters=[server-1, server-2, server-3]");
    group.servers.get(1).startProcess();
    group.checkProgress();
  }

  @Test
  void completeGroupNeedsNoArbiter() {
    SimulatedGroup group = startGroup(3);
    group.getNodeMachines().forEach(SimulatedMachine::losePower);
    group.startMachinesExcept(group.servers.get(1).machine, group.servers.get(2).machine);

    checkProgressWithout(group, 2, 3);
  }

  @Test
  void emptyServerDisksDoNotVouchForAnOldController() {
    SimulatedGroup group = startGroup(3);
    SimulatedDisk.Snapshot oldDisk = group.machines.get(1).getDisk().takeSnapshot();
    group.machines.get(2).losePower();
    group.checkProgress();
    group.getNodeMachines().forEach(SimulatedMachine::losePower);
    group.machines.get(1).getDisk().restoreSnapshot(oldDisk);
    group.servers.forEach(server -> server.machine.getDisk().wipe());
    group.startMachinesExcept(group.machines.getFirst());

    assertThatThrownBy(() -> group.awaitResult(group.admin.getStatus()))
        .hasMessageContaining("no leader is elected");
    group.startController(0);
    group.awaitFullGroup();

    // By now the servers are arbiters under their new identities.
    group.machines.getFirst().losePower();
    group.checkProgress();
  }
}

package io.gemlog.controller;

import static io.gemlog.controller.SimulatedGroup.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControllerMessage.RaftEnvelope;
import io.gemlog.simulation.SimulatedMachine;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerReadinessTest {
  private final SimulatedGroup group = new SimulatedGroup(1, 3);

  @Test
  void controllersAreReadyOnlyWhileTheyHaveALeader() {
    group.simulation.runFor(Duration.ofSeconds(5));
    assertThat(group.machines).noneMatch(ControllerReadinessTest::isReady);

    bootstrapCluster();

    group.simulation.getNetwork().partition(group.machines.subList(0, 1));
    group.machines.get(1).crash();
    group.simulation.runFor(TIMEOUT);
    assertThat(group.machines).noneMatch(ControllerReadinessTest::isReady);
  }

  @Test
  void followerThatLacksAnEntryIsNotReady() {
    bootstrapCluster();
    SimulatedMachine follower = group.machines.get((group.getLeaderIndex() + 1) % 3);
    group
        .simulation
        .getNetwork()
        .setFilter((_, target, message) -> target == follower && message instanceof RaftEnvelope);

    group.decideAllShards();
    group.simulation.runUntil(() -> !isReady(follower), TIMEOUT);

    assertThat(((Controller) follower.findNode()).getMeasurements().hasLeader()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherControllerMayStopOnceARestartedOneIsReady(boolean emptyDisk) {
    bootstrapCluster();
    int leaderIndex = group.getLeaderIndex();
    int followerIndex = (leaderIndex + 1) % 3;
    SimulatedMachine follower = group.machines.get(followerIndex);
    follower.crash();
    if (emptyDisk) {
      follower.getDisk().wipe();
    }
    group.decideAllShards();

    group.startController(followerIndex);
    group.simulation.runUntil(() -> isReady(follower), TIMEOUT);
    group.machines.get((leaderIndex + 2) % 3).crash();

    group.checkProgress();
  }

  private void bootstrapCluster() {
    group.bootstrapCluster(4);
    group.simulation.runUntil(
        () -> group.machines.stream().allMatch(ControllerReadinessTest::isReady), TIMEOUT);
  }

  private static boolean isReady(SimulatedMachine machine) {
    return machine.isRunning()
        && machine.findNode() instanceof Controller controller
        && controller.isReady();
  }
}

package io.gemlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  private final SimulatedGroup group = new SimulatedGroup(1, 3);

  @Test
  void newClusterStartsAtTheLatestLevel() {
    group.awaitResult(group.admin.bootstrap(2, 3));
    assertThat(group.awaitResult(group.admin.getView()).getFeatureLevel()).isEqualTo(2);
  }

  @Test
  void risesOnceTheLastControllerIsUpgraded() {
    group.machines.forEach(machine -> machine.setMaxProtocolVersion(1));
    group.bootstrapCluster(2);
    for (int index = 0; index < 3; index++) {
      assertThat(getSettledStatus().featureLevel()).isEqualTo(1);
      group.checkProgress();
      restartController(index, 2);
    }
    assertThat(getSettledStatus().featureLevel()).isEqualTo(2);
    assertThat(group.servers).allMatch(server -> server.view.getFeatureLevel() == 2);
    group.checkProgress();

    IntStream.range(0, 3).forEach(index -> restartController(index, 2));
    group.checkProgress();
    assertThat(getSettledStatus().featureLevel()).isEqualTo(2);
  }

  @Test
  void serverHoldsTheLevelBackUntilItIsDeclaredLost() {
    SimulatedMachine server =
        group.simulation.getMachines().stream()
            .filter(machine -> machine.getName().equals("server3"))
            .findFirst()
            .orElseThrow();
    server.setMaxProtocolVersion(1);
    group.simulation.runFor(Duration.ofSeconds(1));
    group.bootstrapCluster(2);
    assertThat(getSettledStatus().outdatedNodes()).containsExactly("server-3");
    server.crash();
    assertThat(getSettledStatus().outdatedNodes()).containsExactly("server-3");

    group.awaitResult(group.admin.declareLost(3));
    assertThat(getSettledStatus())
        .returns(2, ClusterStatus::featureLevel)
        .returns(List.of(), ClusterStatus::outdatedNodes);
  }

  @Test
  void risePublishesAnEarlierDrain() {
    group.machines.forEach(machine -> machine.setMaxProtocolVersion(1));
    group.bootstrapCluster(2);
    group.awaitResult(group.admin.drain(3));
    for (int index = 0; index < 3; index++) {
      assertThat(getSettledStatus().featureLevel()).isEqualTo(1);
      restartController(index, 2);
    }

    assertThat(getSettledStatus().featureLevel()).isEqualTo(2);
    assertThat(group.awaitResult(group.admin.getView()).getServers())
        .filteredOn(ServerInfo::draining)
        .extracting(ServerInfo::id)
        .containsExactly(3);
  }

  @Test
  void refusesADowngradedController() {
    group.bootstrapCluster(2).awaitFullGroup();
    restartController(2, 1);
    assertThat(getSettledStatus().controllers().getLast().role())
        .isIn(ControllerRole.RECOVERING, ControllerRole.UNREACHABLE);
    group.checkProgress();
    restartController(2, 2);
    group.awaitFullGroup();
  }

  private void restartController(int index, int protocolVersion) {
    group.machines.get(index).crash();
    group.machines.get(index).setMaxProtocolVersion(protocolVersion);
    group.startController(index);
  }

  private ClusterStatus getSettledStatus() {
    group.simulation.runFor(Duration.ofSeconds(5));
    return group.awaitResult(group.admin.getStatus());
  }
}

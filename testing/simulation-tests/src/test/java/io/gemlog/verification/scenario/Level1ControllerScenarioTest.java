package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.controller.Controller;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.verification.cluster.ClusterNode;
import org.junit.jupiter.api.Test;

/** Changes of the controllers' group at feature level 1, which has no arbiters. */
final class Level1ControllerScenarioTest extends ShardScenario {
  @Override
  void prepareMachines() {
    cluster.getNodes().forEach(node -> node.getMachine().setMaxProtocolVersion(1));
  }

  @Test
  void replacementWithANewIdIsPromotedWhileItsPredecessorIsDead() {
    ClusterNode dead = findController(ControllerRole.FOLLOWER);
    powerOff(dead);

    SimulatedMachine machine = simulation.addMachine("added");
    machine.startNode(
        Controller::start,
        dead.getSettings()
            .with(NodeSettings.ID, 4)
            .with(NodeSettings.ADDRESS, new Address(machine.getName(), 7400)));
    runFor(ofSeconds(10));

    assertThat(awaitResult(cluster.getAdmin().getStatus()).controllers())
        .anyMatch(
            controller -> controller.id() == 4 && controller.role() == ControllerRole.FOLLOWER);
  }
}

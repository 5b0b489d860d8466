package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.verification.cluster.ClusterNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * At feature level 1, no server hears of a forced recovery, and the other controllers repeat it.
 */
final class Level1GenerationScenarioTest extends ShardScenario {
  private final ClusterNode coordinator = cluster.getControllers().getLast();
  private final ClusterNode[] others =
      cluster.getControllers().subList(0, 2).toArray(ClusterNode[]::new);

  @Override
  void prepareMachines() {
    cluster.getServers().forEach(server -> server.getMachine().setMaxProtocolVersion(1));
  }

  @Test
  void secondRecoveryPrevailsIfAServerIsUpgraded() {
    powerOff(backup1);
    backup1.getMachine().setMaxProtocolVersion(2);
    recoverCluster();

    assertSecondRecoveryPrevails();
  }

  @Test
  @ExpectedToFail(
      value = "a server of protocol version 1 stores no generation, and halts at the replaced view",
      withExceptions = IllegalStateException.class)
  void secondRecoveryPrevailsIfNoServerIsUpgraded() {
    assertSecondRecoveryPrevails();
  }

  private void assertSecondRecoveryPrevails() {
    powerOff(others);
    runFor(ofSeconds(5));
    network.removeObserver(cluster.getMonitor());
    messages.select(Leadership.class).drop();
    cluster
        .getServers()
        .forEach(server -> messages.select(ViewUpdate.class).from(coordinator).to(server).drop());
    awaitResult(cluster.getAdmin().forceRecovery());
    powerOff(coordinator);
    messages.stopDropping();
    restart(others);
    awaitResult(cluster.getAdmin().forceRecovery());
    powerOff(backup2);
    append("b");

    restart(coordinator);
    messages.select(Propose.class).drop();
    runFor(ofSeconds(10));

    assertThat(awaitResult(cluster.getAdmin().getView()).getShard(0).findMember(backup2.getId()))
        .as("the member whose removal let an append commit")
        .isNull();
  }
}

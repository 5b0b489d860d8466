package io.gemlog.verification.scenario;

import static io.gemlog.protocol.Checks.checkState;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ArbiterMessage.RecordLogEnd;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.verification.cluster.ClusterNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Outages and interrupted forced recoveries of the controllers at feature level 1. */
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
    upgradeServer(backup1);

    assertSecondRecoveryPrevails();
  }

  @Test
  @ExpectedToFail(
      value = "a server of protocol version 1 stores no generation, and halts at the replaced view",
      withExceptions = IllegalStateException.class)
  void secondRecoveryPrevailsIfNoServerIsUpgraded() {
    assertSecondRecoveryPrevails();
  }

  @Test
  @ExpectedToFail(
      value = "the leader ignores a stored generation until that server reconnects at level 2",
      withExceptions = AssertionError.class)
  void failoverWorksAfterAnAbandonedRecovery() {
    upgradeServer(primary);
    upgradeServer(backup1);
    powerOff(others);
    runFor(ofSeconds(5));
    messages.select(RecordLogEnd.class).to(backup1).drop();
    var fences =
        messages
            .select(RecordLogEnd.class)
            .to(primary)
            .where(request -> request.logEnd().generation() > 0);
    var _ = cluster.getAdmin().forceRecovery();
    waitUntil(fences::wasSent);
    runFor(ofSeconds(1));
    powerOff(coordinator);
    recoverCluster();
    // Discards the connections that were attempted during the outage.
    cluster.getControllers().forEach(controller -> controller.getMachine().crash());
    recoverCluster();
    awaitResult(cluster.getAdmin().forceRecovery());
    upgradeServer(backup2);
    runFor(ofSeconds(10));
    checkState(cluster.getMonitor().getView().getFeatureLevel() == 2, "the upgrade is incomplete");

    powerOff(primary);
    restart(primary);
    runFor(ofSeconds(10));
    powerOff(backup2);
    runFor(ofSeconds(10));

    assertThat(cluster.getMonitor().getView().getShard(0).findMember(backup2.getId()))
        .as("the failed member")
        .isNull();
  }

  @Test
  @ExpectedToFail(
      value = "an abandoned connection displaces the open one in NodeVersions",
      withExceptions = AssertionError.class)
  void upgradeCompletesAfterAnOutageOfTwoControllers() {
    upgradeServer(primary);
    upgradeServer(backup1);
    powerOff(others);
    runFor(ofSeconds(10));
    recoverCluster();
    upgradeServer(backup2);
    runFor(ofSeconds(10));

    assertThat(awaitResult(cluster.getAdmin().getStatus()).outdatedNodes()).isEmpty();
  }

  private void upgradeServer(ClusterNode server) {
    powerOff(server);
    server.getMachine().setMaxProtocolVersion(2);
    recoverCluster();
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

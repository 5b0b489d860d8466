package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** The power fails during a forced recovery, and the controllers that it lacked return first. */
final class InterruptedForcedRecoveryScenarioTest extends ShardScenario {
  private final ClusterNode[] servers = cluster.getServers().toArray(ClusterNode[]::new);
  private final ClusterNode coordinator = cluster.getControllers().getLast();
  private final ClusterNode[] others =
      cluster.getControllers().subList(0, 2).toArray(ClusterNode[]::new);

  InterruptedForcedRecoveryScenarioTest() {
    powerOff(others);
    runFor(ofSeconds(5));
    network.removeObserver(cluster.getMonitor());
  }

  @Test
  void coordinatorFormsNoGroupIfTheServersFailBeforeTheyStoreIt() {
    var views = messages.select(ViewUpdate.class).to(coordinator);
    var recovery = cluster.getAdmin().forceRecovery();
    waitUntil(views::wasSent);
    runFor(ofMillis(1_500));
    powerOff(servers);
    assertThatThrownBy(() -> awaitResult(recovery)).hasMessageContaining("waiting for");
    powerOff(coordinator);
    restart(others);
    restart(servers);
    append("b");

    assertCoordinatorReturnsWithoutHalts();
  }

  @Test
  void earlierGroupStaysFencedIfNoServerStoredTheNewView() {
    messages.select(Leadership.class).drop();
    messages.select(ViewUpdate.class).from(coordinator).drop();
    awaitResult(cluster.getAdmin().forceRecovery());
    powerOff(cluster.getNodes().toArray(ClusterNode[]::new));
    messages.stopDropping();
    restart(others);
    restart(servers);
    var append = client.append(LOG, encode("b"));
    runFor(ofSeconds(10));

    assertThat(append).isNotDone();
    awaitResult(cluster.getAdmin().forceRecovery());
    awaitResult(append);
    assertCoordinatorReturnsWithoutHalts();
  }

  @Test
  void earlierGroupThatNeedsNoArbiterRefusesCommandsAfterAnAbortedRecovery() {
    messages
        .select(ArbiterState.class)
        .from(primary)
        .where(state -> state.logEnd().generation() > 0)
        .drop();
    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().forceRecovery()))
        .hasMessageContaining(primary + " did not store");
    runFor(ofSeconds(5));
    messages.stopDropping();
    restart(others);
    runFor(ofSeconds(10));

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().getStatus()))
        .hasMessageContaining("force-recovery");
    awaitResult(cluster.getAdmin().forceRecovery());
    append("b");
    assertThat(awaitResult(cluster.getAdmin().getStatus()).blockedShards()).isEmpty();
  }

  private void assertCoordinatorReturnsWithoutHalts() {
    var processes =
        cluster.getServers().stream().map(server -> server.getMachine().getProcess()).toList();

    restart(coordinator);
    runFor(ofSeconds(20));

    assertThat(processes).allMatch(process -> process.getFailure() == null);
    assertEntries("a", "b");
  }
}

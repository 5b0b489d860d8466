package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A running server has a view with decisions that rolled-back controllers do not continue. */
final class DiscardedViewScenarioTest extends DiskExchangeScenario {
  private final List<ClusterNode> controllers = cluster.getControllers();
  private final List<Snapshot> oldDisks =
      controllers.stream().map(node -> node.getDisk().takeSnapshot()).toList();
  private final ClusterNode spare = listSpareServers().getFirst();

  DiscardedViewScenarioTest() {
    super(/* serverCount= */ 4);
  }

  @Test
  @ExpectedToFail(
      value = "the adopted view lacks the registration, and a process registers only once",
      withExceptions = SupersededServerError.class)
  void serverThatRegisteredAfterTheRollbackSurvivesTheForcedRecovery() {
    powerOff(backup2, spare);
    for (int count = 0; count < 3; count++) {
      crash(backup1);
      startNodes(List.of(backup1));
    }
    powerOff(primary, backup1);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);
    startNodes(List.of(backup2));
    var process = backup2.getMachine().getProcess();
    backup2.endSupervision();
    startNodes(List.of(primary, backup1, spare));

    awaitResult(cluster.getAdmin().forceRecovery());
    runFor(ofSeconds(10));

    if (String.valueOf(process.getFailure()).contains("was superseded")) {
      throw new SupersededServerError();
    }
    assertThat(process.getFailure()).isNull();
  }

  /** Tells the open bug from a failure of the setup. */
  private static final class SupersededServerError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  @Test
  void spareThatSawALostSplitKeepsRunning() {
    getMembers().forEach(member -> messages.select(ViewUpdate.class).to(member).drop());
    var _ = cluster.getAdmin().split(/* shard= */ 0, /* refusesOldClients= */ true);
    waitUntil(
        messages
                .select(ViewUpdate.class)
                .to(spare)
                .where(update -> update.delta().shardCount() == 2)
            ::wasSent);
    cutLinks(spare, getMembers());
    runFor(ofMillis(5));
    cutLinks(spare, cluster.getNodes().stream().filter(node -> !node.equals(spare)).toList());
    runFor(ofSeconds(1));
    network.removeObserver(cluster.getMonitor());
    cluster.getAdmin().close();
    restartOnDisks(controllers, oldDisks);
    messages.stopDropping();
    for (int count = 0; count < 3; count++) {
      crash(backup1);
      startNodes(List.of(backup1));
    }
    var process = spare.getMachine().getProcess();
    spare.endSupervision();

    network.healAllLinks();
    runFor(ofSeconds(10));

    assertThat(process.getFailure()).isNull();
    powerOff(backup2);
    assertThat(append("b").copyCount()).isEqualTo(3);
  }
}

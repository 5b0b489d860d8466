package io.gemlog.verification.scenario.controller;

import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import io.gemlog.verification.scenario.OpenBugError;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void serverThatRegisteredAfterTheRollbackSurvivesTheForcedRecovery(int startCount) {
    rollBackControllers();
    for (int count = 0; count < startCount; count++) {
      powerOff(backup2);
      startNodes(List.of(backup2));
    }
    var process = backup2.getMachine().getProcess();

    forceRecovery(backup2);

    assertThat(process.getFailure()).isNull();
    powerOff(primary, backup1, spare);
    assertEntries("a");
  }

  @Test
  void serverThatFirstRegisteredAfterTheRollbackStoresCopiesAfterTheForcedRecovery() {
    rollBackControllers();
    cluster.addServer();
    ClusterNode added = cluster.getServers().getLast();
    runFor(ofSeconds(10));

    forceRecovery(added);
    powerOff(spare, backup2);

    assertThat(append("b").copyCount()).isEqualTo(3);
  }

  /** Its incarnation is also that of another process, which the adopted view names. */
  @Test
  void serverThatRegisteredOnAnOldDiskIsSuperseded() {
    Snapshot oldDisk = spare.getDisk().takeSnapshot();
    crash(spare);
    startNodes(List.of(spare));
    rollBackControllers();
    spare.getDisk().restoreSnapshot(oldDisk);
    startNodes(List.of(spare));
    crash(spare);
    startNodes(List.of(spare));
    var process = spare.getMachine().getProcess();

    forceRecovery(spare);

    assertThat(process.getFailure()).hasMessageContaining("was superseded");
  }

  @Test
  @ExpectedToFail(
      value = "a registration on a replaced disk is not repeated in the adopted view",
      withExceptions = OpenBugError.class)
  void serverThatRegisteredOnAReplacedDiskSurvivesTheForcedRecovery() {
    rollBackControllers();
    wipe(spare);
    startNodes(List.of(spare));
    var process = spare.getMachine().getProcess();
    assertThat(process.getFailure()).isNull();

    forceRecovery(spare);

    var failure = process.getFailure();
    if (failure != null) {
      assertThat(failure).hasMessageContaining("was superseded");
    }
    checkOpenBug(() -> assertThat(failure).isNull());
  }

  /** Stops all servers, of which {@code primary} and {@code backup1} have the latest view. */
  private void rollBackControllers() {
    powerOff(backup2, spare);
    for (int count = 0; count < 3; count++) {
      crash(backup1);
      startNodes(List.of(backup1));
    }
    powerOff(primary, backup1);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);
  }

  private void forceRecovery(ClusterNode registered) {
    registered.endSupervision();
    startNodes(List.of(primary, backup1));
    restart(backup2, spare);
    awaitResult(cluster.getAdmin().forceRecovery());
    runFor(ofSeconds(10));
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

package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six servers, and two of three controllers. No test needs a forced recovery. */
class BareMajorityScenarioTest extends ClusterScenario {
  private static final List<String> LOGS =
      IntStream.range(0, 60).mapToObj(index -> "log-" + index).toList();

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private final List<ClusterNode> controllers = cluster.getControllers();
  private long entryCount;

  BareMajorityScenarioTest() {
    super(6, /* shardCount= */ 12, SERVER_SETTINGS, Settings.DEFAULTS);
    appendToEveryLog();
  }

  @Test
  void appendsResumeAfterAPowerCutWithAControllerAndAnArbiterMissing() {
    ClusterNode leader = findController(ControllerRole.LEADER);
    ClusterNode arbiter = findArbiter();
    powerOffCluster();
    restartClusterExcept(leader, arbiter);
    runFor(ofSeconds(5));
    awaitResult(cluster.getAdmin().declareLost(arbiter.getId()));
    reopenBlockedShards();
    appendToEveryLog();
  }

  @Test
  void serverRejoinsAfterOneControllerStoppedAndAnotherRestarted() {
    powerOff(controllers.get(0));
    runFor(ofSeconds(2));
    powerOff(controllers.get(1));
    restart(controllers.get(1));
    ClusterNode server = findArbiter();
    powerOff(server);
    restart(server);
    appendToEveryLog();
    waitUntil(() -> cluster.getUnconvergedShards().isEmpty());
  }

  @Test
  void appendsContinueWhileArbitersFailOneAfterAnother() {
    powerOff(controllers.getFirst());
    for (int runningCount = 6; runningCount > 2; runningCount--) {
      powerOff(findArbiter());
      appendToEveryLog();
      runFor(ofSeconds(10));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostControllerDiskWaitsForTheOnlyOtherCopyOfAFailover(boolean empty) {
    SimulatedDisk disk = controllers.get(1).getDisk();
    SimulatedDisk.Snapshot oldDisk = disk.takeSnapshot();
    powerOff(controllers.get(2), findArbiter());
    appendToEveryLog();
    powerOffCluster();
    if (empty) {
      disk.wipe();
    } else {
      disk.restoreSnapshot(oldDisk);
    }
    var leaders = messages.select(Leadership.class);
    restartClusterExcept(controllers.get(0));
    runFor(ofSeconds(20));
    assertThat(leaders.wasSent()).isFalse();

    restart(controllers.get(0));
    appendToEveryLog();
  }

  private ClusterNode findArbiter() {
    return cluster.getServer(
        awaitResult(cluster.getAdmin().getStatus()).arbiters().getFirst().serverId());
  }

  private void powerOffCluster() {
    cluster.getNodes().forEach(this::powerOff);
  }

  private void restartClusterExcept(ClusterNode... excluded) {
    restart(
        cluster.getNodes().stream()
            .filter(node -> !List.of(excluded).contains(node))
            .toArray(ClusterNode[]::new));
  }

  /** Each append is conditioned on all earlier ones. */
  private void appendToEveryLog() {
    LOGS.stream()
        .map(log -> client.appendIf(log, entryCount, encode("entry")))
        .toList()
        .forEach(this::awaitResult);
    entryCount++;
  }
}

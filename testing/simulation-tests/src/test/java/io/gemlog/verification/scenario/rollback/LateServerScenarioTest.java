package io.gemlog.verification.scenario.rollback;

import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.OpenBugError;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All controllers are rolled back, and the two servers with the latest view return last. */
final class LateServerScenarioTest extends ClusterScenario {
  LateServerScenarioTest() {
    super(/* serverCount= */ 5, /* shardCount= */ 4, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Test
  @ExpectedToFail(
      value = "a server halts for the recovery of any shard, even of one that it does not hold",
      withExceptions = OpenBugError.class)
  void lateServersSurviveTheRecoveryOfAShardThatTheyDoNotHold() {
    List<ClusterNode> controllers = cluster.getControllers();
    var oldDisks = controllers.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    List<ClusterNode> earlyServers =
        cluster.getMonitor().getView().getShard(0).getServerIds().stream()
            .map(cluster::getServer)
            .toList();
    List<ClusterNode> lateServers =
        cluster.getServers().stream().filter(server -> !earlyServers.contains(server)).toList();
    earlyServers.forEach(this::crash);
    // Each registration raises the index of the late servers' view.
    for (int count = 0; count < 10; count++) {
      runFor(ofSeconds(3));
      crash(lateServers.getFirst());
      restart(lateServers.getFirst());
    }
    runFor(ofSeconds(3));
    cluster.getNodes().forEach(this::powerOff);
    network.removeObserver(cluster.getMonitor());
    for (int index = 0; index < controllers.size(); index++) {
      controllers.get(index).getDisk().restoreSnapshot(oldDisks.get(index));
    }
    controllers.forEach(this::restart);
    earlyServers.forEach(this::restart);
    runFor(ofSeconds(10));
    assertThat(awaitResult(cluster.getAdmin().getStatus()).blockedShards())
        .extracting(BlockedShard::shard)
        .isNotEmpty()
        .doesNotContain(0);

    for (ClusterNode server : lateServers) {
      // The process may halt before restart() would see it running.
      var previous = server.getMachine().getProcess();
      server.setDowntime(Duration.ZERO);
      waitUntil(() -> !server.getMachine().getProcess().equals(previous));
      server.endSupervision();
    }
    runFor(ofSeconds(10));

    var failures =
        lateServers.stream()
            .map(server -> server.getMachine().getProcess().getFailure())
            .filter(Objects::nonNull)
            .map(Throwable::getMessage)
            .toList();
    assertThat(failures).allMatch(message -> message.contains("has recovered shard=0 within"));
    checkOpenBug(() -> assertThat(failures).isEmpty());
  }
}

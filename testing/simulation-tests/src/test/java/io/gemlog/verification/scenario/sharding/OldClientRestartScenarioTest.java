package io.gemlog.verification.scenario.sharding;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.runtime.Settings;
import io.gemlog.verification.scenario.ClusterScenario;
import org.junit.jupiter.api.Test;

/** A cluster with three shards has grown from three to six servers, so that splits are due. */
final class OldClientRestartScenarioTest extends ClusterScenario {
  private static final int SHARD_COUNT = 3;

  OldClientRestartScenarioTest() {
    super(/* serverCount= */ 3, SHARD_COUNT, Settings.DEFAULTS, Settings.DEFAULTS);
  }

  @Test
  void firstSplitWaitsForAJobThatRanBeforeARestartOfAllNodes() {
    Caller job = createCaller(cluster.getServerAddresses());
    job.machine().setMaxProtocolVersion(2);
    awaitResult(job.client().append("log", encode("a")));
    job.machine().crash();
    for (int count = 0; count < 3; count++) {
      cluster.addServer();
    }
    runFor(ofSeconds(10));

    cluster.getNodes().forEach(this::crash);
    recoverCluster();
    runFor(ofMinutes(9));

    assertThat(cluster.getMonitor().getView().getShardCount()).isEqualTo(SHARD_COUNT);
    assertThatThrownBy(
            () -> awaitResult(cluster.getAdmin().split(0, /* refusesOldClients= */ false)))
        .hasMessageContaining("Java clients of release 0.2.0");
    waitUntil(() -> cluster.getMonitor().getView().getShardCount() > SHARD_COUNT);
  }
}

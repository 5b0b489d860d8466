package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A server copies one shard over a slow link while it is in others. Times are simulated. */
final class SlowLinkLearnerScenarioTest extends ClusterScenario {
  private static final int MISSED_BYTES = 2 << 20;
  private static final String MISSED_LOG = "missed";

  SlowLinkLearnerScenarioTest() {
    super(/* serverCount= */ 3, /* shardCount= */ 6, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Test
  void smallEntriesStallNoOtherShard() {
    assertThat(measureLongestAppend(/* entryBytes= */ 4 << 10)).isLessThan(ofSeconds(2));
  }

  @Test
  void largeEntryStallsNoOtherShard() {
    assertThat(measureLongestAppend(MISSED_BYTES)).isLessThan(ofSeconds(2));
  }

  private Duration measureLongestAppend(int entryBytes) {
    GemlogClient client = createCaller(cluster.getServerAddresses()).client();
    var missedShard = cluster.getMonitor().getShardOf(MISSED_LOG);
    ClusterNode learner = cluster.getServer(missedShard.getBackups().getLast().serverId());
    List<String> otherLogs =
        selectLogsWithBackup(learner, /* count= */ 12).stream()
            .filter(log -> cluster.getMonitor().getShardOf(log).shard() != missedShard.shard())
            .toList();
    powerOff(learner);
    for (int count = 0; count < MISSED_BYTES / entryBytes; count++) {
      awaitResult(client.append(MISSED_LOG, new byte[entryBytes]));
    }
    runFor(ofSeconds(2));
    network.limitInboundBandwidth(learner.getMachine(), MISSED_BYTES / 8);
    restart(learner);

    long longestNanos = 0;
    long endNanos = simulation.getNowNanos() + ofSeconds(20).toNanos();
    for (int count = 0; simulation.getNowNanos() < endNanos; count++) {
      long startNanos = simulation.getNowNanos();
      awaitResult(client.append(otherLogs.get(count % otherLogs.size()), encode("small")));
      longestNanos = Math.max(longestNanos, simulation.getNowNanos() - startNanos);
      runFor(ofMillis(10));
    }
    return Duration.ofNanos(longestNanos);
  }
}

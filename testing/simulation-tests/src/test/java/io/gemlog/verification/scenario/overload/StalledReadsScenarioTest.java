package io.gemlog.verification.scenario.overload;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import io.gemlog.server.DataServer;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A member fails during a controller outage, so its shards confirm no read. */
final class StalledReadsScenarioTest extends ClusterScenario {
  private static final int MAX_PENDING_READS = 20;

  StalledReadsScenarioTest() {
    super(
        /* serverCount= */ 6,
        /* shardCount= */ 48,
        SERVER_SETTINGS.with(findSetting("max-pending-reads"), MAX_PENDING_READS),
        Settings.DEFAULTS);
  }

  @Test
  void abandonedReadsLeaveTheQuotaToOtherShards() {
    ShardConfiguration stalled = cluster.getMonitor().getShardOf("stalled");
    int failedId = stalled.getBackups().getFirst().serverId();
    String healthyLog =
        findLog(
            shard -> shard.getPrimary().equals(stalled.getPrimary()) && !shard.hasCopyOn(failedId));
    var client = createCaller(cluster.getServerAddresses()).client();
    awaitResult(client.getLastEntryNumber(healthyLog));
    powerOff(cluster.getControllers().toArray(ClusterNode[]::new));
    powerOff(cluster.getServer(failedId));
    var abandoned =
        IntStream.range(0, MAX_PENDING_READS)
            .mapToObj(index -> client.read("stalled", index + 1, 1))
            .toList();
    runFor(ofSeconds(40));
    assertThat(abandoned).allMatch(read -> read.isCompletedExceptionally());

    var read = client.getLastEntryNumber(healthyLog);
    runFor(ofSeconds(1));

    assertThat(read).isCompleted();
  }

  private String findLog(Predicate<ShardConfiguration> condition) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "log/" + index)
        .filter(log -> condition.test(cluster.getMonitor().getShardOf(log)))
        .findFirst()
        .orElseThrow();
  }

  private static Setting<?> findSetting(String name) {
    return DataServer.SETTINGS.stream()
        .filter(setting -> setting.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}

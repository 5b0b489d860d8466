package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The shards of a suspended server go to the backups that have the least load. */
final class BalancedSuccessorScenarioTest extends ClusterScenario {
  private static final int SUSPECT_ID = 1;
  private static final int BUSY_ID = 2;

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  BalancedSuccessorScenarioTest() {
    super(/* serverCount= */ 4, /* shardCount= */ 48, Settings.DEFAULTS, Settings.DEFAULTS);
  }

  @Test
  void busyServerGetsNoShardThatAnIdleOneCanTake() {
    runFor(ofSeconds(15));
    List<String> suspectLogs = selectLogsOfPrimary(SUSPECT_ID);
    List<String> busyLogs = selectLogsOfPrimary(BUSY_ID);
    offerLoad(suspectLogs, busyLogs, 2_200);
    List<Integer> shards =
        suspectLogs.stream()
            .map(this::getConfiguration)
            .filter(shard -> shard.getPrimary().serverId() == SUSPECT_ID)
            .filter(shard -> shard.selectSuccessor().serverId() == BUSY_ID)
            .map(ShardConfiguration::shard)
            .distinct()
            .toList();

    cluster.getServer(SUSPECT_ID).getMachine().getProcess().pause();
    offerLoad(suspectLogs, busyLogs, 200);

    assertThat(shards)
        .isNotEmpty()
        .map(shard -> getView().getShard(shard).getPrimary().serverId())
        .doesNotContain(SUSPECT_ID, BUSY_ID);
  }

  /** Offers 3,000 appends a second to each list of logs. */
  private void offerLoad(List<String> firstLogs, List<String> secondLogs, int durationMillis) {
    for (int index = 0; index < 3 * durationMillis; index++) {
      for (List<String> logs : List.of(firstLogs, secondLogs)) {
        var _ = client.append(logs.get(index % logs.size()), new byte[8]);
      }
      runFor(ofMillis(1).dividedBy(3));
    }
  }

  private List<String> selectLogsOfPrimary(int serverId) {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "log/" + index)
        .filter(log -> getConfiguration(log).getPrimary().serverId() == serverId)
        .toList();
  }

  private ShardConfiguration getConfiguration(String log) {
    return getView().getShard(getView().getShardMap().getShard(LogName.of(log)));
  }

  private ClusterView getView() {
    return cluster.getMonitor().getView();
  }
}

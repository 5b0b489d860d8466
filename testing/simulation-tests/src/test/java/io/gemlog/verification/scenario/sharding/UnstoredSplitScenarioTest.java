package io.gemlog.verification.scenario.sharding;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.storage.ShardStorage;
import io.gemlog.verification.durability.DiskImage;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The audit of the replicas may run between the decision of a split and its storage. */
final class UnstoredSplitScenarioTest extends ShardScenario {
  @Test
  void diskImageFindsTheLogsOfAChildThatItLacks() {
    List<String> logs = IntStream.range(0, 20).mapToObj(index -> "log-" + index).toList();
    logs.forEach(log -> awaitResult(client.append(log, encode(log))));

    cluster.getAdmin().split(0, /* refusesOldClients= */ true);
    waitUntil(() -> cluster.getMonitor().getShards().size() == 2);

    ShardMap map = cluster.getMonitor().getView().getShardMap();
    DiskImage image = DiskImage.open(backup1).orElseThrow();
    assertThat(image.storage().getShards()).containsExactly(0);
    assertThat(logs).anyMatch(log -> map.getShard(LogName.of(log)) == 1);
    for (String log : logs) {
      ShardStorage replica =
          image.openReplica(map.getShard(LogName.of(log)), map, /* requiredShardCount= */ 1);
      assertThat(decode(image.readEntries(replica, LogName.of(log)))).containsExactly(log);
    }
    ShardStorage child = image.openReplica(1, map, /* requiredShardCount= */ 2);
    assertThat(logs).allMatch(log -> image.readEntries(child, LogName.of(log)).isEmpty());
  }
}

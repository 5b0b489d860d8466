package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A fork takes the high entry numbers of a salvaged shard to another. */
final class ForkAcrossSalvageScenarioTest extends ClusterScenario {
  ForkAcrossSalvageScenarioTest() {
    super(/* serverCount= */ 3, /* shardCount= */ 2, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  private String findName(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "log/" + index)
        .filter(name -> cluster.getMonitor().getShardOf(name).shard() == shard)
        .findFirst()
        .orElseThrow();
  }

  /** Loses two disks, salvages {@code shard}, and reopens the other from the third disk. */
  private GemlogClient salvageShard(int shard) {
    runFor(ofSeconds(2));
    ClusterNode[] servers = cluster.getServers().toArray(ClusterNode[]::new);
    powerOff(servers);
    wipe(servers[0], servers[1]);
    restart(servers);
    runFor(ofSeconds(30));
    awaitResult(cluster.getAdmin().reopen(1 - shard));
    awaitResult(cluster.getAdmin().salvage(shard));
    runFor(ofSeconds(10));
    awaitResult(cluster.getAdmin().acceptLoss(shard));
    recoverCluster();
    return createCaller(cluster.getServerAddresses()).client();
  }

  @Test
  void forkSucceedsAndItsShardContinuesAboveIt() {
    GemlogClient client = salvageShard(0);
    long number = awaitResult(client.append(findName(0), encode("a"))).lastEntryNumber();
    assertThat(awaitResult(client.fork(findName(0), findName(1))).lastEntryNumber())
        .isEqualTo(number);

    salvageShard(1);

    assertThat(
            cluster
                .getMonitor()
                .getShardOf(findName(1))
                .recoveries()
                .computeEntryNumberAfterLoss(0))
        .isGreaterThan(number);
  }
}

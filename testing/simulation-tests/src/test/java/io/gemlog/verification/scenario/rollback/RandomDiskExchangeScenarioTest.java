package io.gemlog.verification.scenario.rollback;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each server alternates between two disks. The shard may block, but never serves less than it
 * acknowledged.
 */
final class RandomDiskExchangeScenarioTest extends DiskExchangeScenario {
  private static final int STEP_COUNT = 15;

  private final Map<ClusterNode, Snapshot> otherDisks = new HashMap<>();
  private final Map<Long, String> acknowledged = new HashMap<>(Map.of(1L, "a"));

  RandomDiskExchangeScenarioTest() {
    super(/* serverCount= */ 4);
  }

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("scenario.seeds", 5));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("getSeeds")
  void everyReadIncludesEveryAcknowledgedAppend(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    for (int step = 0; step < STEP_COUNT || !tryAppendAndRead("last"); step++) {
      assertThat(step).as("steps until a combination of disks serves").isLessThan(20 * STEP_COUNT);
      List<ClusterNode> servers =
          cluster.getServers().stream().filter(_ -> random.nextInt(3) > 0).toList();
      for (ClusterNode server : servers) {
        exchangeDisk(server);
        runFor(Duration.ofMillis(random.nextInt(4) == 0 ? random.nextInt(2000) : 0));
      }
      restart(servers.toArray(ClusterNode[]::new));
      tryAppendAndRead("entry " + step);
    }
  }

  private void exchangeDisk(ClusterNode server) {
    powerOff(server);
    Snapshot other = otherDisks.put(server, server.getDisk().takeSnapshot());
    if (other == null) {
      server.getDisk().wipe();
    } else {
      server.getDisk().restoreSnapshot(other);
    }
  }

  private boolean tryAppendAndRead(String data) {
    try {
      assertThat(acknowledged.put(append(data).lastEntryNumber(), data)).isNull();
    } catch (CompletionException blocked) {
      assertThat(blocked).message().doesNotContain("create a new client");
      return false;
    }
    List<String> entries = decode(awaitResult(client.read(LOG, 1, Integer.MAX_VALUE)).entries());
    acknowledged.forEach(
        (number, expected) -> assertThat(entries).element((int) (number - 1)).isEqualTo(expected));
    return true;
  }
}

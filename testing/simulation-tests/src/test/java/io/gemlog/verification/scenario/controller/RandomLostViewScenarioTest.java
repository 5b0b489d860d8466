package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A shard moves at random, the controllers return to before that, and servers start in any order,
 * some without their disks. Without an operator, the log has every entry or does not serve.
 */
final class RandomLostViewScenarioTest extends DiskExchangeScenario {
  private final List<ClusterNode> controllers = cluster.getControllers();
  private final List<ClusterNode> servers = new ArrayList<>(cluster.getServers());
  private long lastEntryNumber = 1;

  RandomLostViewScenarioTest() {
    super(/* serverCount= */ 5);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("scenario.seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void servesNoEarlierState(int seed) {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    moveShard(random, random.nextInt(3));
    List<Snapshot> oldDisks = copyDisks(controllers);
    moveShard(random, random.nextInt(1, 4));
    Collections.shuffle(servers, random);
    List<ClusterNode> lost =
        List.of(getMembers().getFirst(), servers.getFirst()).subList(0, random.nextInt(1, 3));
    servers.forEach(this::powerOff);
    List<Snapshot> volumes = copyDisks(lost);
    lost.forEach(this::wipe);
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);

    Collections.shuffle(servers, random);
    for (ClusterNode server : servers) {
      startNodes(List.of(server));
      if (random.nextInt(5) == 0) {
        controllers.forEach(this::powerOff);
        startNodes(controllers);
      }
      checkLastEntryNumber();
    }
    for (int index = 0; index < lost.size(); index++) {
      powerOff(lost.get(index));
      lost.get(index).getDisk().restoreSnapshot(volumes.get(index));
      startNodes(List.of(lost.get(index)));
      checkLastEntryNumber();
    }
  }

  private void moveShard(Random random, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      Collections.shuffle(servers, random);
      int stoppedCount = random.nextInt(servers.size());
      servers.subList(0, stoppedCount).forEach(this::powerOff);
      servers.subList(stoppedCount, servers.size()).forEach(this::restart);
      client
          .append(LOG, encode("entry"))
          .thenAccept(
              result -> lastEntryNumber = Math.max(lastEntryNumber, result.lastEntryNumber()));
      runFor(ofMillis(random.nextInt(100, 12_000)));
    }
  }

  private List<Snapshot> copyDisks(List<ClusterNode> nodes) {
    return nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
  }

  private void checkLastEntryNumber() {
    long expectedNumber = lastEntryNumber;
    Caller reader = createCaller(cluster.getServerAddresses());
    var read = reader.client().getLastEntryNumber(LOG);
    runFor(ofSeconds(5));
    if (read.isDone() && !read.isCompletedExceptionally()) {
      assertThat(read.resultNow()).isGreaterThanOrEqualTo(expectedNumber);
    }
    reader.machine().crash();
  }
}

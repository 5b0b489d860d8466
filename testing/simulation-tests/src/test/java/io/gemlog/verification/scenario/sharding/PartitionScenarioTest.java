package io.gemlog.verification.scenario.sharding;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.ClusterReport;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.FileSearch;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.TimedLoadScenario;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Servers with several partitions. The monitor of every scenario checks that no configuration names
 * two partitions of one server.
 */
final class PartitionScenarioTest {
  private static final List<String> LOGS =
      IntStream.range(0, 100).mapToObj(index -> "log/" + index).toList();

  private static Settings createSettings(int partitionCount) {
    return Settings.DEFAULTS.with(NodeSettings.PARTITIONS, partitionCount);
  }

  @ParameterizedTest(name = "serverCount={0} crashes={1}")
  @CsvSource({"4, false", "4, true", "3, false"})
  void failureOfTheProcessTakesNoLongerThanWithOnePartition(int serverCount, boolean crashes) {
    TimedLoadScenario.Measurement single = measureFailure(serverCount, crashes, 1);
    TimedLoadScenario.Measurement several = measureFailure(serverCount, crashes, 3);

    // The heartbeats have a random phase.
    Duration margin = ofMillis(serverCount == 3 && !crashes ? 100 : 15);
    assertThat(several.getLatency(100)).isLessThan(single.getLatency(100).plus(margin));
    assertThat(several.getMinCopyCount()).isEqualTo(serverCount - 1);
  }

  private static TimedLoadScenario.Measurement measureFailure(
      int serverCount, boolean crashes, int partitionCount) {
    TimedLoadScenario scenario =
        new TimedLoadScenario(serverCount, 36, createSettings(partitionCount));
    ClusterNode server = scenario.cluster.getServer(2);
    if (crashes) {
      scenario.crash(server);
    } else {
      server.getMachine().getProcess().pause();
    }
    return scenario.measureAppends(ofSeconds(1));
  }

  @ParameterizedTest(name = "serverCount={0} slowDisk={1}")
  @CsvSource({"4, false", "3, true"})
  void slowServerLeavesWithAllPartitions(int serverCount, boolean slowDisk) {
    TimedLoadScenario scenario = new TimedLoadScenario(serverCount, 36, createSettings(3));
    ClusterNode server = scenario.cluster.getServer(2);
    if (slowDisk) {
      server.getDisk().setLatency(Delay.ofMillis(100, 120));
    } else {
      scenario.forEachLink(
          server.getMachine(),
          (source, target) -> scenario.network.setExtraDelay(source, target, ofMillis(50)));
    }
    scenario.runFor(serverCount == 3 ? ofSeconds(5) : ofSeconds(1));

    TimedLoadScenario.Measurement measurement = scenario.measureAppends(ofSeconds(2));
    assertThat(measurement.getLatency(99)).isLessThan(ofMillis(20));
    assertThat(measurement.getMinCopyCount()).isEqualTo(serverCount - 1);
    assertThat(scenario.removedServerIds).map(Partitions::getServerId).containsOnly(2);
  }

  @Test
  void clientsFollowTheViewsOfTwoDifferentServers() {
    FilledCluster scenario = new FilledCluster(4, 4) {};
    Map<SimulatedMachine, Set<SimulatedMachine>> followedByClient = new HashMap<>();
    scenario.network.addObserver(
        (source, target, message) -> {
          if (message instanceof FetchView fetch
              && fetch.follow()
              && fetch.afterIndex() > 0
              && source.getName().startsWith("client")) {
            followedByClient.computeIfAbsent(source, _ -> new HashSet<>()).add(target);
          }
        });

    for (int index = 0; index < 30; index++) {
      scenario.awaitResult(
          scenario
              .createCaller(scenario.cluster.getServerAddresses())
              .client()
              .getLastEntryNumber("log/0"));
    }
    scenario.runFor(ofSeconds(1));

    assertThat(followedByClient.values()).hasSize(30).allMatch(servers -> servers.size() >= 2);
  }

  @Test
  void oneDecisionSuspendsAllPartitions() {
    TimedLoadScenario scenario = new TimedLoadScenario(4, 36, createSettings(3));
    ClusterView view = scenario.cluster.getMonitor().getView();
    long index = view.getIndex();

    scenario.cluster.getServer(2).getMachine().getProcess().pause();
    scenario.waitUntil(() -> view.getIndex() > index);

    assertThat(scenario.cluster.getMonitor().getShards())
        .allMatch(shard -> shard.getCopyCount() == 3)
        .flatMap(ShardConfiguration::getCopySet)
        .noneMatch(copy -> Partitions.getServerId(copy.serverId()) == 2);
  }

  /** A cluster with one entry in each log. */
  abstract static class FilledCluster extends ClusterScenario {
    final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

    FilledCluster(int serverCount, int partitionCount) {
      super(serverCount, /* shardCount= */ 36, createSettings(partitionCount), Settings.DEFAULTS);
      LOGS.forEach(log -> awaitResult(client.append(log, encode("first of " + log))));
    }

    final ClusterStatus getStatus() {
      return awaitResult(cluster.getAdmin().getStatus());
    }

    final void waitUntilSettled() {
      do {
        runFor(ofSeconds(5));
      } while (!getStatus().isSettled()
          && simulation.getNowNanos() < Duration.ofMinutes(10).toNanos());
      assertThat(getStatus().isSettled()).isTrue();
    }

    final void restartWithPartitions(ClusterNode server, int partitionCount) {
      crash(server);
      server.setSettings(server.getSettings().with(NodeSettings.PARTITIONS, partitionCount));
      restart(server);
      waitUntilSettled();
    }

    final Map<Integer, Long> countPrimariesById() {
      return cluster.getMonitor().getShards().stream()
          .collect(
              Collectors.groupingBy(shard -> shard.getPrimary().serverId(), Collectors.counting()));
    }

    /** Returns the partitions of {@code serverId} that are members of any shard. */
    final Set<Integer> findUsedPartitions(int serverId) {
      return cluster.getMonitor().getShards().stream()
          .flatMap(shard -> shard.members().stream())
          .map(Member::serverId)
          .filter(id -> Partitions.getServerId(id) == serverId)
          .map(Partitions::getPartition)
          .collect(Collectors.toCollection(TreeSet::new));
    }

    final void assertLogsAreWhole() {
      for (String log : LOGS) {
        assertThat(decode(awaitResult(client.read(log, 1, 10)).entries()))
            .containsExactly("first of " + log);
      }
    }
  }

  @Nested
  final class FourServersOfThreePartitions extends FilledCluster {
    private final ClusterNode server = cluster.getServer(2);

    FourServersOfThreePartitions() {
      super(4, 3);
    }

    @Test
    void statusHasOneRowForEachServer() {
      assertThat(countPrimariesById().values()).hasSize(12).containsOnly(3L);
      assertThat(getStatus().servers())
          .allMatch(status -> status.live() && status.primaryCount() == 9)
          .extracting(status -> status.info().id())
          .containsExactly(1, 2, 3, 4);

      LOGS.forEach(log -> RecordingSubscriber.subscribe(client, log, 1));
      runFor(ofSeconds(1));
      ClusterReport report = awaitResult(cluster.getAdmin().getReport());
      assertThat(report.servers().stream().mapToLong(row -> row.load().subscriptionCount()).sum())
          .isEqualTo(LOGS.size());
    }

    @Test
    void decommissionEmptiesEveryPartition() {
      awaitResult(cluster.getAdmin().drain(server.getId()));
      restartWithPartitions(server, 4);
      awaitResult(cluster.getAdmin().decommission(server.getId()));

      assertThat(findUsedPartitions(server.getId())).isEmpty();
      assertThat(cluster.getMonitor().getView().getPartitions(server.getId()))
          .hasSize(4)
          .allMatch(ServerInfo::draining);
      assertLogsAreWhole();
    }

    @Test
    void declarationOfALossCoversEveryPartition() {
      powerOff(server);
      runFor(ofSeconds(4));
      awaitResult(cluster.getAdmin().declareLost(server.getId()));
      runFor(ofSeconds(1));

      assertThat(cluster.getMonitor().getView().getPartitions(server.getId()))
          .hasSize(3)
          .noneMatch(info -> info.hasDiskOf(info.toMember()));
    }

    @Test
    void erasureCoversEveryPartition() {
      LOGS.forEach(log -> awaitResult(client.delete(log)));
      assertThat(containsEntries(server)).isTrue();

      assertThat(
              awaitResult(
                  cluster.getAdmin().eraseRemovedData(List.of(server.getId()), ofSeconds(60))))
          .endsWith("on 1 server");
      assertThat(containsEntries(server)).isFalse();
    }

    private boolean containsEntries(ClusterNode node) {
      return !FileSearch.findFilesWith(node.getMachine(), "first of ").isEmpty();
    }

    @Test
    void clientOfVersion2UsesEveryPartitionThroughAFailover() {
      Caller earlier = createCaller(cluster.getServerAddresses());
      earlier.machine().setMaxProtocolVersion(2);
      List<RecordingSubscriber> subscribers =
          LOGS.stream()
              .map(log -> RecordingSubscriber.subscribe(earlier.client(), log, 2))
              .toList();

      LOGS.forEach(log -> awaitResult(earlier.client().append(log, encode("b"))));
      crash(server);
      LOGS.forEach(log -> awaitResult(earlier.client().appendIf(log, 2, encode("c"))));
      restart(server);
      waitUntilSettled();
      LOGS.forEach(log -> awaitResult(earlier.client().append(log, encode("d"))));
      runFor(ofSeconds(1));

      assertThat(subscribers)
          .allSatisfy(
              subscriber -> assertThat(decode(subscriber.entries)).containsExactly("b", "c", "d"));
      assertThat(LOGS).allMatch(log -> awaitResult(earlier.client().getLastEntryNumber(log)) == 4);
      assertThat(awaitResult(earlier.client().list("log/"))).hasSameElementsAs(LOGS);
    }

    @Test
    void clientReachesAPartitionThroughARelay() {
      Caller caller = createCaller(cluster.getServerAddresses());
      network.cutLink(caller.machine(), server.getMachine());

      assertThat(LOGS).allMatch(log -> awaitResult(caller.client().getLastEntryNumber(log)) == 1);
    }
  }

  @Nested
  final class ThreeServers extends FilledCluster {
    ThreeServers() {
      super(3, 1);
    }

    @Test
    void replicasSpreadOverNewPartitions() {
      cluster.getServers().forEach(server -> restartWithPartitions(server, 3));

      assertThat(countPrimariesById().values())
          .hasSize(9)
          .allMatch(count -> count >= 3 && count <= 5);
      assertLogsAreWhole();
    }

    @Test
    void movesWithinAServerKeepThreeCopies() {
      ClusterNode server = cluster.getServer(1);
      server.setSettings(server.getSettings().with(NodeSettings.PARTITIONS, 4));
      crash(server);
      restart(server);
      waitUntil(
          () ->
              cluster.getMonitor().getShards().stream().noneMatch(ShardConfiguration::lacksCopies)
                  && cluster.getMonitor().getView().getServer(1).incarnation() == 2);
      cluster
          .getMonitor()
          .addListener(
              () ->
                  assertThat(cluster.getMonitor().getShards())
                      .allMatch(shard -> shard.getCopyCount() == 3));
      waitUntilSettled();

      assertThat(findUsedPartitions(1)).containsExactly(0, 1, 2, 3);
      assertLogsAreWhole();
    }

    @Test
    void serverIsAWitnessWhileItsReplicaMovesToASibling() {
      ClusterNode server = cluster.getServer(2);
      server.setSettings(server.getSettings().with(NodeSettings.PARTITIONS, 2));
      crash(server);
      restart(server);
      int siblingId = Partitions.getId(2, 1);
      Predicate<ShardConfiguration> isMoving =
          shard ->
              shard.getLearners().equals(List.of(siblingId))
                  && shard.getBackups().stream().anyMatch(backup -> backup.serverId() == 2);
      waitUntil(() -> cluster.getMonitor().getShards().stream().anyMatch(isMoving));
      messages.select(RequestStream.class).drop();
      int shard =
          cluster.getMonitor().getShards().stream()
              .filter(isMoving)
              .findFirst()
              .orElseThrow()
              .shard();
      ClusterView view = cluster.getMonitor().getView();

      ClusterNode[] servers = cluster.getServers().toArray(ClusterNode[]::new);

      crash(servers);
      restart(servers);
      waitUntil(() -> view.getShard(shard).members().size() == 1);

      assertThat(view.getShard(shard).getCopyCount()).isEqualTo(3);
    }

    @Test
    void restartWithFewerCoresKeepsThePartitions() {
      ClusterNode server = cluster.getServer(1);
      restartWithPartitions(server, 3);
      restartWithPartitions(server, 1);

      assertThat(findUsedPartitions(1)).containsExactly(0, 1, 2);
      assertThat(cluster.getMonitor().getView().getPartitions(1))
          .allMatch(info -> info.trustedSinceIncarnation() == 1);
    }

    @Test
    void emptyDiskWithFewerPartitionsRetiresTheOthers() {
      ClusterNode server = cluster.getServer(1);
      restartWithPartitions(server, 3);
      wipe(server);
      long startNanos = simulation.getNowNanos();
      restartWithPartitions(server, 2);

      assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
          .as("less than repair-delay")
          .isLessThan(ofSeconds(60));
      assertThat(findUsedPartitions(1)).containsExactly(0, 1);
      assertThat(getStatus().servers()).hasSize(3).allMatch(ServerStatus::live);
      assertLogsAreWhole();
    }
  }

  @Nested
  final class OneServer extends FilledCluster {
    OneServer() {
      super(1, 2);
    }

    @Test
    void shardsKeepOneCopyAndTheirPartition() {
      restartWithPartitions(cluster.getServer(1), 3);

      assertThat(findUsedPartitions(1)).containsExactly(0, 1);
      assertThat(awaitResult(client.append("other", encode("a"))).copyCount()).isOne();
      assertLogsAreWhole();
    }
  }
}

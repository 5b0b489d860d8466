package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.NoisyHost;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import io.gemlog.verification.scenario.TimedLoadScenario;
import io.gemlog.verification.scenario.TimedLoadScenario.Measurement;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where no server is slower than the others, or none can replace it. Times are simulated. */
class NoisyClusterScenarioTest {
  private static final Settings WITHOUT_PROBES =
      Settings.DEFAULTS.with(ReplicationSettings.SLOW_PEER_TIMEOUT, "1h");

  @Test
  void noisyHostsAreNoWorseThanWithTheFixedTimeout() {
    Measurement adaptive = measureOnNoisyHosts(Settings.DEFAULTS);
    Measurement fixed = measureOnNoisyHosts(WITHOUT_PROBES);

    assertThat(adaptive.getLatency(99)).isLessThanOrEqualTo(fixed.getLatency(99));
    assertThat(adaptive.getLatency(99.9)).isLessThanOrEqualTo(fixed.getLatency(99.9));
    assertThat(adaptive.getMinCopyCount()).isEqualTo(3);
  }

  @Test
  void removesNobodyWhenEveryLinkBecomesSlow() {
    TimedLoadScenario scenario = new TimedLoadScenario(6, 24, Settings.DEFAULTS);
    scenario.network.setDelay(Delay.ofMillis(15, 40));
    scenario.runFor(ofSeconds(20));

    assertThat(scenario.removedServerIds).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.008})
  void removesNobodyWhenAllLinksLosePacketsAndOneMissesNoPeriodicHeartbeat(
      double retransmissionProbability) {
    TimedLoadScenario scenario = new TimedLoadScenario(3, 3, Settings.DEFAULTS);
    scenario.setPacketLossOfAllServers(retransmissionProbability);
    ClusterNode third = scenario.cluster.getServer(3);
    var lost =
        scenario
            .messages
            .select(Heartbeat.class)
            .where(_ -> scenario.simulation.getRandom().nextDouble() < 0.08);
    lost.from(third).drop();
    for (ClusterNode server : scenario.cluster.getServers().subList(0, 2)) {
      lost.to(server).where(sent -> sent.replyRequested() && sent.sender().serverId() != 3).drop();
    }

    scenario.runFor(ofSeconds(20));

    assertThat(scenario.removedServerIds).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 1300})
  void keepsServerBehindADatagramRateLimit(int datagramsPerSecond) {
    TimedLoadScenario scenario = new TimedLoadScenario(6, 12, Settings.DEFAULTS);
    limitDatagramRate(scenario, datagramsPerSecond);

    scenario.runFor(ofSeconds(15));

    assertThat(scenario.removedServerIds).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"short outage", "pauses", "late probes"})
  void stallsBehindADatagramRateLimitTimeNobodyOut(String fault) {
    TimedLoadScenario scenario = new TimedLoadScenario(6, 12, Settings.DEFAULTS);
    scenario.disableSuspensions();
    startStallsBehindARateLimit(scenario, fault);

    scenario.runFor(ofSeconds(15));

    assertThat(scenario.removedServerIds).isEmpty();
  }

  /** Each of these stalls is a silence, for which only a suspension is right. */
  @ParameterizedTest
  @ValueSource(strings = {"short outage", "pauses", "late probes"})
  void suspensionsBehindADatagramRateLimitCostNoCopyAndAreUndone(String fault) {
    TimedLoadScenario scenario = new TimedLoadScenario(6, 12, Settings.DEFAULTS);
    startStallsBehindARateLimit(scenario, fault);

    assertThat(scenario.measureAppends(ofSeconds(15)).getMinCopyCount()).isEqualTo(3);
    assertThat(scenario.removedServerIds).isSubsetOf(1);
    assertThat(scenario.wasLogged("The slow servers are now")).isFalse();
    assertThat(scenario.cluster.getUnconvergedShards()).isEmpty();
  }

  private static void startStallsBehindARateLimit(TimedLoadScenario scenario, String fault) {
    SimulatedMachine first = scenario.cluster.getServer(1).getMachine();
    switch (fault) {
      case "short outage" -> stallStreamsOfFirstServer(scenario);
      case "pauses" -> scheduleEveryTwoSeconds(scenario, () -> first.stallCpu(ofMillis(150)));
      default -> scheduleEveryTwoSeconds(scenario, () -> stallStreamsOfFirstServer(scenario));
    }
    limitDatagramRate(scenario, /* datagramsPerSecond= */ 200);
  }

  private static void stallStreamsOfFirstServer(TimedLoadScenario scenario) {
    scenario.forEachLink(
        scenario.cluster.getServer(1).getMachine(),
        (source, target) -> scenario.network.stallStreams(source, target, ofMillis(200)));
  }

  private static void scheduleEveryTwoSeconds(TimedLoadScenario scenario, Runnable fault) {
    scenario.simulation.schedule(
        ofSeconds(2),
        () -> {
          fault.run();
          scheduleEveryTwoSeconds(scenario, fault);
        });
  }

  private static void limitDatagramRate(TimedLoadScenario scenario, int datagramsPerSecond) {
    var inbound = scenario.messages.select(Heartbeat.class).to(scenario.cluster.getServer(1));
    long intervalNanos = ofSeconds(1).toNanos() / datagramsPerSecond;
    AtomicLong nextTokenNanos = new AtomicLong();
    inbound
        .where(
            _ -> {
              long nowNanos = scenario.simulation.getNowNanos();
              long tokenNanos = Math.max(nextTokenNanos.get(), nowNanos - 20 * intervalNanos);
              nextTokenNanos.set(tokenNanos > nowNanos ? tokenNanos : tokenNanos + intervalNanos);
              return tokenNanos > nowNanos;
            })
        .drop();
    inbound.drop();
    scenario.runFor(ofMillis(200));
    inbound.stopDropping();
  }

  @Test
  void occasionalPausesDoNotProlongTheSlownessOfAStartingServer() {
    TimedLoadScenario scenario = new TimedLoadScenario(4, 8, Settings.DEFAULTS);
    SimulatedMachine first = scenario.cluster.getServer(1).getMachine();
    for (int period = 0; period < 25; period++) {
      scenario.simulation.schedule(ofMillis(200L * period), () -> first.stallCpu(ofMillis(170)));
    }
    scenario.runFor(ofSeconds(5));
    assertThat(scenario.awaitResult(scenario.cluster.getAdmin().getStatus()).servers())
        .anyMatch(server -> server.slowCause() != null);

    for (int period = 0; period < 6; period++) {
      scenario.runFor(ofSeconds(3));
      first.stallCpu(ofMillis(100));
    }

    assertThat(scenario.awaitResult(scenario.cluster.getAdmin().getStatus()).servers())
        .allMatch(server -> server.slowCause() == null);
  }

  @Test
  void keepsAZoneThatBecomesDistant() {
    TimedLoadScenario scenario = createScenarioWithThreeZones(/* serverCount= */ 6);
    for (int serverId : List.of(3, 6)) {
      scenario.forEachLink(
          scenario.cluster.getServer(serverId).getMachine(),
          (source, target) -> scenario.network.setExtraDelay(source, target, ofMillis(40)));
    }
    scenario.runFor(ofSeconds(2));
    scenario.removedServerIds.clear();
    scenario.runFor(ofSeconds(10));

    assertThat(scenario.cluster.getUnconvergedShards()).isEmpty();
    assertThat(scenario.removedServerIds).isEmpty();
  }

  /** Server 3 is alone in its zone. */
  private static TimedLoadScenario createScenarioWithRisenLatency() {
    TimedLoadScenario scenario = createScenarioWithThreeZones(/* serverCount= */ 5);
    raiseLatencyBetweenZones(scenario);
    return scenario;
  }

  private static void raiseLatencyBetweenZones(TimedLoadScenario scenario) {
    for (ClusterNode source : scenario.cluster.getServers()) {
      for (ClusterNode target : scenario.cluster.getServers()) {
        if (source.getId() % 3 != target.getId() % 3) {
          scenario.network.setExtraDelay(source.getMachine(), target.getMachine(), ofMillis(30));
        }
      }
    }
  }

  @Test
  void keepsTheOnlyServerOfAZoneThatBecomesDistantAfterAnotherZoneFailed() {
    TimedLoadScenario scenario = createScenarioWithThreeZones(/* serverCount= */ 5);
    scenario.powerOff(scenario.cluster.getServer(2), scenario.cluster.getServer(5));
    scenario.runFor(ofSeconds(5));
    raiseLatencyBetweenZones(scenario);

    scenario.runFor(ofSeconds(15));

    assertThat(scenario.cluster.getMonitor().getShards())
        .anyMatch(shard -> shard.findMember(/* serverId= */ 3) != null);
  }

  @Test
  void findsDelayedServerSlowOnceTheLatencyOfTwoRemainingZonesHasFallen() {
    TimedLoadScenario scenario = createScenarioWithRisenLatency();
    scenario.runFor(ofSeconds(5));
    scenario.powerOff(scenario.cluster.getServer(2), scenario.cluster.getServer(5));
    scenario.runFor(ofSeconds(5));
    scenario.network.healAllLinks();
    scenario.runFor(ofSeconds(2));

    scenario.forEachLink(
        scenario.cluster.getServer(3).getMachine(),
        (source, target) -> scenario.network.setExtraDelay(source, target, ofMillis(30)));
    scenario.runFor(ofSeconds(15));

    assertThat(scenario.awaitResult(scenario.cluster.getAdmin().getStatus()).servers())
        .anyMatch(server -> server.info().id() == 3 && server.slowCause() != null);
  }

  @Test
  void keepsTheOnlyServerOfADistantZoneWhenAnotherZoneFails() {
    TimedLoadScenario scenario = createScenarioWithRisenLatency();
    scenario.runFor(ofSeconds(5));
    scenario.powerOff(scenario.cluster.getServer(2), scenario.cluster.getServer(5));

    scenario.runFor(ofSeconds(15));

    assertThat(scenario.cluster.getMonitor().getShards())
        .anyMatch(shard -> shard.findMember(/* serverId= */ 3) != null);
  }

  @Test
  void keepsTheOnlyServerOfAZoneWhenAllZonesBecomeDistant() {
    TimedLoadScenario scenario = createScenarioWithRisenLatency();

    scenario.runFor(ofSeconds(40));

    assertThat(scenario.cluster.getMonitor().getShards())
        .anyMatch(shard -> shard.findMember(/* serverId= */ 3) != null);
    assertThat(scenario.removedServerIds).isEmpty();

    scenario.forEachLink(
        scenario.cluster.getServer(3).getMachine(),
        (source, target) -> scenario.network.setExtraDelay(source, target, ofMillis(70)));
    scenario.runFor(ofSeconds(10));

    assertThat(scenario.removedServerIds).containsExactly(3);
  }

  private static TimedLoadScenario createScenarioWithThreeZones(int serverCount) {
    return new TimedLoadScenario(serverCount, 24, Settings.DEFAULTS) {
      @Override
      public void prepareMachines() {
        cluster
            .getServers()
            .forEach(
                server ->
                    server.setSettings(
                        server
                            .getSettings()
                            .with(ReplicationSettings.ZONE, "zone-" + (server.getId() % 3))));
      }
    };
  }

  @Test
  void twoConnectedServersOfFiveBecomeMembersOfEveryShard() {
    TimedLoadScenario scenario = new TimedLoadScenario(5, 12, Settings.DEFAULTS);
    List<ClusterNode> servers = scenario.cluster.getServers();
    for (int index = 0; index < 2; index++) {
      scenario.cutLinks(servers.get(index), servers.subList(index + 1, servers.size()));
      scenario.runFor(ofSeconds(5));
    }
    scenario.powerOff(servers.get(2));

    scenario.runFor(ofSeconds(100));

    assertThat(scenario.cluster.getMonitor().getShards())
        .allMatch(shard -> shard.isFenced() || shard.members().size() == 2);
  }

  @Test
  void lastRunningServerNeverCountsAsSlow() {
    TimedLoadScenario scenario = new TimedLoadScenario(3, 3, Settings.DEFAULTS);
    ClusterNode[] others = {scenario.cluster.getServer(2), scenario.cluster.getServer(3)};
    scenario.powerOff(others);
    assertNoServerCountsAsSlow(scenario);
    scenario.restart(others);
    assertNoServerCountsAsSlow(scenario);
  }

  @Test
  void noServerCountsAsSlowWhileAllAreIsolated() {
    TimedLoadScenario scenario = new TimedLoadScenario(4, 4, Settings.DEFAULTS);
    List<ClusterNode> servers = scenario.cluster.getServers();
    for (int index = 0; index < servers.size(); index++) {
      scenario.cutLinks(servers.get(index), servers.subList(index + 1, servers.size()));
    }
    assertNoServerCountsAsSlow(scenario);
    scenario.network.healAllLinks();
    assertNoServerCountsAsSlow(scenario);
  }

  private static void assertNoServerCountsAsSlow(TimedLoadScenario scenario) {
    for (int count = 0; count < 50; count++) {
      scenario.runFor(ofMillis(250));
      assertThat(scenario.awaitResult(scenario.cluster.getAdmin().getStatus()).servers())
          .allMatch(server -> server.slowCause() == null);
    }
  }

  @Test
  void removesSlowServerThatIsAloneInItsZone() {
    TimedLoadScenario scenario =
        new TimedLoadScenario(4, 8, Settings.DEFAULTS) {
          @Override
          public void prepareMachines() {
            for (ClusterNode server : cluster.getServers()) {
              server.setSettings(
                  server.getSettings().with(ReplicationSettings.ZONE, "rack-" + server.getId()));
            }
          }
        };

    assertDelayedServerIsRemoved(scenario);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesSlowServerBesideADrainedOne(boolean stopped) {
    TimedLoadScenario scenario = new TimedLoadScenario(4, 8, Settings.DEFAULTS);
    scenario.awaitResult(scenario.cluster.getAdmin().drain(4));
    scenario.waitUntil(
        () ->
            scenario.cluster.getMonitor().getShards().stream()
                .noneMatch(shard -> shard.involvesServer(4)));
    if (stopped) {
      scenario.powerOff(scenario.cluster.getServer(4));
    }

    assertDelayedServerIsRemoved(scenario);
  }

  @Test
  void removesStalledDiskBesideAReplacedServer() {
    TimedLoadScenario scenario = new TimedLoadScenario(4, 8, Settings.DEFAULTS);
    scenario.powerOff(scenario.cluster.getServer(4));
    scenario.runFor(ofSeconds(60));

    scenario.waitUntil(
        () ->
            scenario.cluster.getUnconvergedShards().isEmpty()
                && scenario.cluster.getMonitor().getShards().stream()
                    .noneMatch(shard -> shard.involvesServer(4)));
    scenario.runFor(ofSeconds(2));
    scenario.removedServerIds.clear();

    scenario.cluster.getServer(1).getDisk().stall(ofSeconds(2));
    scenario.runFor(ofSeconds(1));

    assertThat(scenario.removedServerIds).containsExactly(1);
  }

  @Test
  void slowDiskHoldsTheThirdCopyWhenNoOtherServerCan() {
    TimedLoadScenario scenario = new TimedLoadScenario(4, 8, Settings.DEFAULTS);
    scenario.cluster.getServer(1).getDisk().setLatency(Delay.ofMillis(80, 81));
    scenario.runFor(ofSeconds(6));
    scenario.powerOff(scenario.cluster.getServer(4));
    scenario.runFor(ofSeconds(2));

    assertThat(scenario.measureAppends(ofSeconds(6)).getMinCopyCount()).isEqualTo(3);
  }

  private static void assertDelayedServerIsRemoved(TimedLoadScenario scenario) {
    scenario.forEachLink(
        scenario.cluster.getServer(1).getMachine(),
        (source, target) -> scenario.network.setExtraDelay(source, target, ofMillis(40)));
    scenario.runFor(ofSeconds(10));

    assertThat(scenario.removedServerIds).containsExactly(1);
  }

  @Test
  void removesNobodyWhenAllDisksStall() {
    TimedLoadScenario scenario = new TimedLoadScenario(6, 24, Settings.DEFAULTS);
    scenario.cluster.getServers().forEach(server -> server.getDisk().stall(ofSeconds(2)));
    scenario.runFor(ofSeconds(4));

    assertThat(scenario.removedServerIds).isEmpty();
  }

  @Test
  void removesNobodyWhenOneDiskResumesFirstAfterALongStall() {
    TimedLoadScenario scenario = new TimedLoadScenario(3, 6, Settings.DEFAULTS);
    scenario.cluster.getServer(1).getDisk().stall(ofMillis(5_500));
    scenario.cluster.getServer(2).getDisk().stall(ofSeconds(7));
    scenario.cluster.getServer(3).getDisk().stall(ofSeconds(7));

    scenario.runFor(ofSeconds(9));

    assertThat(scenario.removedServerIds).isEmpty();
  }

  @Test
  void removesNobodyWhenOnlyThePrimarySyncsARecordBeforeASharedStall() {
    ShardScenario scenario = new ShardScenario() {};
    scenario.backup1.getDisk().stall(ofSeconds(12));
    scenario.backup2.getDisk().stall(ofSeconds(12));
    var synced = scenario.beginAppend(scenario.caller, "b");
    scenario.runFor(ofMillis(10));
    scenario.primary.getDisk().stall(ofSeconds(12));
    var unsynced = scenario.beginAppend(scenario.caller, "c");

    assertThat(scenario.awaitResult(synced.future()).copyCount()).isEqualTo(3);
    assertThat(scenario.awaitResult(unsynced.future()).copyCount()).isEqualTo(3);
    assertThat(scenario.getConfiguration().version()).isEqualTo(1);
  }

  @Test
  void removesNobodyWhenOneDiskEntersALongStallFirst() {
    TimedLoadScenario scenario = new TimedLoadScenario(3, 6, Settings.DEFAULTS);
    scenario.cluster.getServer(1).getDisk().stall(ofSeconds(4));
    scenario.runFor(ofMillis(100));
    scenario.cluster.getServer(2).getDisk().stall(ofSeconds(4));
    scenario.cluster.getServer(3).getDisk().stall(ofSeconds(4));

    scenario.runFor(ofSeconds(6));

    assertThat(scenario.removedServerIds).isEmpty();
  }

  @Test
  void withoutASpareServerOnlyOneCopyIsGivenUp() {
    TimedLoadScenario scenario = new TimedLoadScenario(3, 1, Settings.DEFAULTS);
    List<Member> members = scenario.cluster.getMonitor().getView().getShard(0).members();
    scenario.powerOff(scenario.cluster.getServer(members.getFirst().serverId()));
    assertThat(scenario.measureAppends(ofSeconds(3)).getLatency(100)).isLessThan(ofMillis(700));

    scenario.cluster.getServer(members.getLast().serverId()).getMachine().stallCpu(ofMillis(300));
    assertThat(scenario.measureAppends(ofSeconds(1)).getMinCopyCount()).isEqualTo(2);
  }

  /** Without a spare server, each removal would cost a copy. */
  @Test
  void brieflyLateServerCostsNoCopy() {
    TimedLoadScenario scenario = new TimedLoadScenario(3, 6, Settings.DEFAULTS);
    for (int pauseMillis : List.of(60, 250, 100, 150, 250, 60)) {
      scenario.cluster.getServer(1).getMachine().stallCpu(ofMillis(pauseMillis));
      assertThat(scenario.measureAppends(ofSeconds(2)).getMinCopyCount()).isEqualTo(3);
    }

    assertThat(scenario.removedServerIds).isEmpty();
  }

  @Test
  void restartAndLargeAppendsRemoveNoOtherServer() {
    TimedLoadScenario scenario = new TimedLoadScenario(3, 6, Settings.DEFAULTS);
    var client = scenario.createCaller(scenario.cluster.getServerAddresses()).client();
    scenario.cluster.getServer(1).getMachine().crash();
    scenario.waitUntil(() -> scenario.removedServerIds.contains(1));
    scenario.recoverCluster();

    for (int count = 0; count < 20; count++) {
      assertThat(scenario.awaitResult(client.append("log", new byte[1 << 20])).copyCount())
          .isEqualTo(3);
    }
    assertThat(scenario.removedServerIds).containsExactly(1);
  }

  @Test
  void keepsASlowMemberThatMinReplicasNeeds() {
    TimedLoadScenario scenario =
        new TimedLoadScenario(3, 6, Settings.DEFAULTS.with(ReplicationSettings.MIN_REPLICAS, 3));
    scenario.forEachLink(
        scenario.cluster.getServer(1).getMachine(),
        (source, target) -> scenario.network.setExtraDelay(source, target, ofMillis(40)));
    scenario.runFor(ofSeconds(10));

    assertThat(scenario.removedServerIds).isEmpty();
  }

  private static Measurement measureOnNoisyHosts(Settings settings) {
    TimedLoadScenario scenario = new TimedLoadScenario(8, 48, settings);
    List<NoisyHost> hosts =
        scenario.cluster.getNodes().stream()
            .map(
                node ->
                    new NoisyHost(
                        scenario.simulation,
                        List.of(node.getMachine()),
                        ofMillis(200),
                        Delay.ofMillis(3, 300)))
            .toList();
    Measurement measurement = scenario.measureAppends(ofSeconds(60));
    hosts.forEach(NoisyHost::stop);
    scenario.runFor(ofSeconds(1));
    assertThat(scenario.cluster.getUnconvergedShards()).isEmpty();

    return measurement;
  }
}

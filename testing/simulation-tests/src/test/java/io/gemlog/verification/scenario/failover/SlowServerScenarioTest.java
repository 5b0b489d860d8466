package io.gemlog.verification.scenario.failover;

import static io.gemlog.verification.scenario.failover.MisjudgmentError.checkJudgment;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.protocol.cluster.SlowServer.Cause;
import io.gemlog.protocol.message.ControlMessage.SlowServers;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.verification.scenario.TimedLoadScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of six servers with default settings dies silently or becomes slow. Times are simulated. */
class SlowServerScenarioTest extends TimedLoadScenario {
  private static final int FAULTY_ID = 2;
  private static final Duration MAX_WAIT = ofMillis(700);
  private static final Duration MAX_REMOVAL_TIME = ofSeconds(10);

  private final SimulatedMachine faulty = cluster.getServer(FAULTY_ID).getMachine();
  private final Duration baselineP99 = measureAppends(ofSeconds(3)).getLatency(99);

  SlowServerScenarioTest() {
    super(/* serverCount= */ 6, /* shardCount= */ 24, Settings.DEFAULTS);
  }

  @Test
  void silentDeathsOfTwoMembersCostNoCopy() {
    powerOff(cluster.getServer(FAULTY_ID));
    Measurement first = measureAppends(ofSeconds(1));
    powerOff(cluster.getServer(FAULTY_ID + 1));
    Measurement second = measureAppends(ofSeconds(2));

    assertThat(first.getLatency(100)).isLessThan(MAX_WAIT);
    assertThat(second.getLatency(100)).isLessThan(MAX_WAIT);
    assertThat(first.getMinCopyCount()).isEqualTo(3);
    assertThat(second.getMinCopyCount()).isEqualTo(3);
  }

  @Test
  void silentDeathTogetherWithTheControllerLeader() {
    powerOff(cluster.getServer(FAULTY_ID), findController(ControllerRole.LEADER));

    assertThat(measureAppends(ofSeconds(1)).getLatency(100)).isLessThan(ofSeconds(2));
  }

  @Test
  void recoveredServerRejoinsWithoutACopy() {
    List<Message> fetches = recordMessages(FetchChanges.class);
    setExtraDelay(faulty, ofMillis(50));
    waitUntil(() -> removedServerIds.contains(FAULTY_ID));
    setExtraDelay(faulty, Duration.ZERO);
    runFor(ofSeconds(25));

    assertThat(removedServerIds).containsExactly(FAULTY_ID);
    assertThat(cluster.getUnconvergedShards()).isEmpty();
    assertThat(fetches).isEmpty();
  }

  @Test
  void leavesNoShardWithOneMember() {
    setExtraDelay(faulty, ofMillis(50));
    waitUntil(() -> removedServerIds.contains(FAULTY_ID));
    setExtraDelay(cluster.getServer(FAULTY_ID + 1).getMachine(), ofMillis(250));
    runFor(MAX_REMOVAL_TIME);

    assertThat(removedServerIds).containsExactly(FAULTY_ID, FAULTY_ID + 1);
    assertThat(cluster.getMonitor().getShards()).allMatch(shard -> shard.members().size() > 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"disk delay", "disk stall", "quota", "delay", "loss", "10 kB/s", "40 kB/s"})
  void slownessStopsMatteringWithinOneSecond(String fault) {
    switch (fault) {
      case "disk delay" -> faulty.getDisk().setLatency(Delay.ofMillis(80, 81));
      case "disk stall" -> faulty.getDisk().stall(ofSeconds(2));
      case "quota" -> limitCpuTime();
      case "delay" -> setExtraDelay(faulty, ofMillis(50));
      case "loss" ->
          forEachLink(faulty, (source, target) -> network.setPacketLoss(source, target, 0.15));
      case "10 kB/s" -> network.limitBandwidth(faulty, /* bytesPerSecond= */ 10_000);
      default -> network.limitBandwidth(faulty, /* bytesPerSecond= */ 40_000);
    }

    assertExcludedAfterOneSecond();
  }

  @Test
  void bandwidthThatBarelySufficesCostsNoCopyAndNoOtherServer() {
    network.limitBandwidth(faulty, /* bytesPerSecond= */ 30_000);

    assertThat(measureAppends(ofSeconds(1)).getMinCopyCount()).isEqualTo(3);
    Measurement later = measureAppends(ofSeconds(2));
    assertThat(later.getMinCopyCount()).isEqualTo(3);
    assertThat(later.getLatency(99)).isLessThan(baselineP99.multipliedBy(2));
    assertThat(removedServerIds).containsExactly(FAULTY_ID);
  }

  /** The p99 rises by up to 65% while it is a backup, against a limit of 25%. */
  @Test
  @ExpectedToFail(
      value = "the server stays a backup, and its heartbeats and probes delay its acknowledgments",
      withExceptions = MisjudgmentError.class)
  void lowBandwidthStopsMatteringWithinOneSecond() {
    assertBandwidthStopsMattering(/* bytesPerSecond= */ 30_000);
    new SlowServerScenarioTest().assertBandwidthStopsMattering(/* bytesPerSecond= */ 25_000);
  }

  private void assertBandwidthStopsMattering(int bytesPerSecond) {
    network.limitBandwidth(faulty, bytesPerSecond);

    assertExcludedAfterOneSecond();
    for (int count = 0; count < 10; count++) {
      assertOnlyFaultyServerIsExcluded(measureAppends(ofSeconds(2)));
    }
  }

  @Test
  void removesSlowDisk() {
    faulty.getDisk().setLatency(Delay.ofMillis(80, 81));
    assertExcluded();

    assertThat(awaitResult(cluster.getAdmin().getStatus()).servers())
        .filteredOn(ServerStatus::quarantined)
        .extracting(server -> server.info().id())
        .containsExactly(FAULTY_ID);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 200})
  void removesDelayedServer(int delayMillis) {
    setExtraDelay(faulty, ofMillis(delayMillis));
    assertExcludedFor(Cause.NETWORK);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.3})
  void removesServerThatLosesPackets(double probability) {
    forEachLink(faulty, (source, target) -> network.setPacketLoss(source, target, probability));
    assertExcludedFor(Cause.NETWORK);
  }

  @Test
  void removesServerThatLosesFewPackets() {
    losePacketsWithFastRetransmit(0.05);

    assertExcludedFor(Cause.NETWORK);
    assertThat(measureAppends(ofSeconds(30)).getMinCopyCount()).isEqualTo(3);
    assertThat(cluster.getMonitor().getShards())
        .allMatch(shard -> shard.findMember(FAULTY_ID) == null);

    network.healAllLinks();
    messages.stopDropping();
    waitUntil(
        () ->
            cluster.getMonitor().getShards().stream()
                .anyMatch(shard -> shard.findMember(FAULTY_ID) != null));
  }

  @Test
  void removesServerThatLosesFewInboundPackets() {
    simulation.getMachines().forEach(source -> network.setPacketLoss(source, faulty, 0.005));
    messages
        .select(Heartbeat.class)
        .to(cluster.getServer(FAULTY_ID))
        .where(_ -> simulation.getRandom().nextDouble() < 0.045)
        .drop();

    runFor(MAX_REMOVAL_TIME);

    assertThat(removedServerIds).contains(FAULTY_ID);
  }

  @Test
  void lossOfOnePercentCostsNoCopyAndNoOtherServer() {
    losePacketsWithFastRetransmit(0.01);

    assertThat(measureAppends(ofSeconds(60)).getMinCopyCount()).isEqualTo(3);
    assertThat(removedServerIds).isSubsetOf(FAULTY_ID);
  }

  @Test
  @ExpectedToFail(
      value = "a peer that is overdue for an eleventh of the time accumulates no overdue time",
      withExceptions = MisjudgmentError.class)
  void lossOfOnePercentStopsMattering() {
    losePacketsWithFastRetransmit(0.01);

    assertExcluded();
    assertOnlyFaultyServerIsExcluded(measureAppends(ofSeconds(10)));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.005})
  void removesNobodyWhenAllServersLoseHeartbeats(double retransmissionProbability) {
    if (retransmissionProbability > 0) {
      disableSuspensions(); // A retransmission is a silence. The next test has suspensions.
    }
    setPacketLossOfAllServers(retransmissionProbability);
    network.setDatagramFaults(/* newLossProbability= */ 0.05, /* newDuplicationProbability= */ 0);

    runFor(ofSeconds(60));

    assertThat(removedServerIds).isEmpty();
  }

  @Test
  void suspensionsUnderLossOnAllLinksCostNoCopyAndAreUndone() {
    setPacketLossOfAllServers(0.005);
    network.setDatagramFaults(/* newLossProbability= */ 0.05, /* newDuplicationProbability= */ 0);

    assertThat(measureAppends(ofSeconds(20)).getMinCopyCount()).isEqualTo(3);
    assertThat(wasLogged("The slow servers are now")).isFalse();
    network.healAllLinks();
    runFor(ofSeconds(2));
    assertThat(cluster.getUnconvergedShards()).isEmpty();
  }

  /** TCP repairs most losses at once, so only a tenth cost a retransmission timeout. */
  private void losePacketsWithFastRetransmit(double probability) {
    forEachLink(
        faulty, (source, target) -> network.setPacketLoss(source, target, probability / 10));
    Predicate<Heartbeat> lost = _ -> simulation.getRandom().nextDouble() < 0.9 * probability;
    messages.select(Heartbeat.class).from(cluster.getServer(FAULTY_ID)).where(lost).drop();
    messages.select(Heartbeat.class).to(cluster.getServer(FAULTY_ID)).where(lost).drop();
  }

  /**
   * Its bandwidth suffices for the acknowledgments of a backup, and adds a few milliseconds to
   * them.
   */
  @Test
  void movesPrimariesOffServerThatLacksBandwidth() {
    network.limitBandwidth(faulty, /* bytesPerSecond= */ 60_000);
    runFor(MAX_REMOVAL_TIME);

    assertThat(measureAppends(ofSeconds(10)).getLatency(99)).isLessThan(ofMillis(10));
    assertThat(removedServerIds).containsExactly(FAULTY_ID);
  }

  @Test
  void serverThatRelapsesAsAPrimaryRemainsABackup() {
    network.limitBandwidth(faulty, /* bytesPerSecond= */ 60_000);
    for (int verdictCount = 0; verdictCount < 2; verdictCount++) {
      var verdicts = messages.select(SlowServers.class).where(sent -> !sent.servers().isEmpty());
      waitUntil(verdicts::wasSent);
      runFor(ofSeconds(1));
      assertThat(removedServerIds).containsExactly(FAULTY_ID);
      waitUntil(() -> cluster.getUnconvergedShards().isEmpty());
      removedServerIds.clear();
    }

    runFor(ofSeconds(30));

    assertThat(removedServerIds).isEmpty();
    assertThat(awaitResult(cluster.getAdmin().getStatus()).movingShardCount()).isZero();
  }

  @Test
  void removesServerUnderACpuQuota() {
    limitCpuTime();
    assertExcludedFor(Cause.CPU);
  }

  private void limitCpuTime() {
    for (int period = 0; period < 150; period++) {
      simulation.schedule(ofMillis(200L * period), () -> faulty.stallCpu(ofMillis(120)));
    }
  }

  @Test
  void removesStarvedServerUntilItRecovers() {
    faulty.setMessageCost(ofMillis(1));
    assertExcludedFor(Cause.CPU);

    faulty.setMessageCost(Duration.ZERO);
    waitUntil(() -> cluster.getUnconvergedShards().isEmpty());
  }

  private void setExtraDelay(SimulatedMachine source, Duration delay) {
    simulation.getMachines().forEach(other -> network.setExtraDelay(source, other, delay));
  }

  private void assertExcluded() {
    assertThat(measureAppends(MAX_REMOVAL_TIME).getMinCopyCount()).isEqualTo(3);
    assertOnlyFaultyServerIsExcluded(measureAppends(ofSeconds(10)));
  }

  private void assertExcludedAfterOneSecond() {
    assertThat(measureAppends(ofSeconds(1)).getMinCopyCount()).isEqualTo(3);
    assertOnlyFaultyServerIsExcluded(measureAppends(ofSeconds(2)));
  }

  private void assertOnlyFaultyServerIsExcluded(Measurement later) {
    assertThat(later.getMinCopyCount()).isEqualTo(3);
    assertThat(removedServerIds).isSubsetOf(FAULTY_ID);
    checkJudgment(
        () ->
            assertThat(later.getLatency(99)).isLessThan(baselineP99.multipliedBy(5).dividedBy(4)));
    assertThat(removedServerIds).containsExactly(FAULTY_ID);
  }

  private void assertExcludedFor(Cause cause) {
    assertExcluded();
    assertThat(awaitResult(cluster.getAdmin().getStatus()).servers())
        .filteredOn(server -> server.slowCause() != null)
        .extracting(server -> server.info().id(), ServerStatus::slowCause)
        .containsExactly(tuple(FAULTY_ID, cause));
  }

  private List<Message> recordMessages(Class<? extends Message> type) {
    List<Message> recorded = new ArrayList<>();
    network.addObserver(
        (_, _, message) -> {
          if (type.isInstance(message)) {
            recorded.add(message);
          }
        });
    return recorded;
  }
}

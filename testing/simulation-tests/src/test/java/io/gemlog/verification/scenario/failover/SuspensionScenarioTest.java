package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.NoisyHost;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.TimedLoadScenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A silent server is exchanged for witnesses long before the failure timeout. Time is simulated.
 */
final class SuspensionScenarioTest extends TimedLoadScenario {
  private static final Duration MAX_SAVE_LATENCY = ofMillis(50);
  private static final Delay CONGESTED_DISK = Delay.ofMicros(15_000, 20_000);

  private final List<ClusterNode> servers = cluster.getServers();
  private final ClusterNode suspect = servers.getFirst();

  SuspensionScenarioTest() {
    super(/* serverCount= */ 6, /* shardCount= */ 24, Settings.DEFAULTS);
  }

  @Test
  void pausedServerIsSuspended() {
    suspect.getMachine().getProcess().pause();

    assertOnlySuspectIsReplaced();
  }

  @Test
  void serverThatLosesAllPacketsIsSuspended() {
    network.partition(List.of(suspect.getMachine()));

    assertOnlySuspectIsReplaced();
  }

  @Test
  void serverThatReachesOnlyTheControllersIsSuspended() {
    cutLinks(suspect, servers.subList(1, servers.size()));

    // Its answers to the leader double the threshold.
    assertOnlySuspectIsReplacedWithin(MAX_SAVE_LATENCY.multipliedBy(2));
  }

  @Test
  void briefPauseIsUndoneWithoutATransfer() {
    messages.select(FetchSnapshot.class).drop();
    suspect.getMachine().stallCpu(ofMillis(100));
    assertOnlySuspectIsReplaced();

    assertThat(measureAppends(ofSeconds(10)).getLatency(100)).isLessThan(MAX_SAVE_LATENCY);
    assertThat(cluster.getUnconvergedShards()).isEmpty();
  }

  @Test
  void saturatedServersOutwaitABriefPauseButNotALongOne() {
    for (ClusterNode server : servers) {
      new NoisyHost(
          simulation, List.of(server.getMachine()), ofMillis(1), Delay.ofMicros(3_000, 4_000));
    }
    runFor(ofSeconds(5));

    suspect.getMachine().stallCpu(ofMillis(80));
    runFor(ofSeconds(1));
    assertThat(removedServerIds).isEmpty();

    suspect.getMachine().getProcess().pause();
    assertOnlySuspectIsReplacedWithin(ofMillis(300));
  }

  @Test
  void congestedServersReturnTheShardsOfASuspendedPrimary() {
    TimedLoadScenario large = new TimedLoadScenario(4, 120, Settings.DEFAULTS);
    large.cluster.getServers().getFirst().getMachine().stallCpu(ofMillis(100));
    large.cluster.getServers().forEach(server -> server.getDisk().setLatency(CONGESTED_DISK));

    large.runFor(ofSeconds(8));

    assertThat(large.removedServerIds).hasSize(1);
    assertThat(large.countDisplacedPrimaries()).isZero();
  }

  @Test
  void longPauseDoesNotRaiseTheThreshold() {
    suspect.getMachine().stallCpu(ofSeconds(2));
    runFor(ofSeconds(7));
    suspect.getMachine().getProcess().pause();

    assertOnlySuspectIsReplaced();
  }

  @Test
  void announcedPausesSuspendNobodyAndLeaveTheThresholdLow() {
    for (int count = 0; count < 5; count++) {
      suspect.getMachine().getProcess().setExpectedPause(ofMillis(120));
      runFor(ofMillis(100));
      suspect.getMachine().stallCpu(ofMillis(120));
      suspect.getMachine().getProcess().setExpectedPause(ofMillis(0));
      runFor(ofSeconds(1));
    }
    assertThat(removedServerIds).isEmpty();

    suspect.getMachine().getProcess().pause();

    assertOnlySuspectIsReplaced();
  }

  @Test
  void serverThatFailsAfterAnnouncingAPauseIsSuspendedLater() {
    suspect.getMachine().getProcess().setExpectedPause(ofMillis(120));
    runFor(ofMillis(100));
    suspect.getMachine().getProcess().pause();

    assertOnlySuspectIsReplacedWithin(ofMillis(250));
  }

  @Test
  void aNoticeDelaysASuspensionOnlyByTheAnnouncedPause() {
    suspect.getMachine().getProcess().setExpectedPause(ofMillis(25));
    runFor(ofMillis(100));
    suspect.getMachine().getProcess().pause();

    assertOnlySuspectIsReplacedWithin(ofMillis(75));
  }

  @Test
  void oneCutLinkSuspendsNobody() {
    cutLinks(suspect, List.of(servers.get(1)));
    runFor(ofMillis(300));

    assertThat(removedServerIds).isEmpty();
  }

  @Test
  void pauseOfAllMachinesSuspendsNobody() {
    simulation.getMachines().forEach(machine -> machine.stallCpu(ofMillis(200)));
    runFor(ofSeconds(1));

    assertThat(removedServerIds).isEmpty();
  }

  @Test
  void stallOfAllDisksSuspendsNobody() {
    servers.forEach(server -> server.getDisk().stall(ofMillis(200)));
    runFor(ofSeconds(1));

    assertThat(removedServerIds).isEmpty();
  }

  @Test
  void noiseOnEveryHostCostsNoCopyAndFewDecisions() {
    long firstVersion = cluster.getMonitor().getShards().getFirst().version();
    for (ClusterNode server : servers) {
      new NoisyHost(
          simulation, List.of(server.getMachine()), ofMillis(200), Delay.ofMicros(10_000, 80_000));
    }

    assertThat(measureAppends(ofSeconds(20)).getMinCopyCount()).isEqualTo(3);
    assertThat(cluster.getMonitor().getShards().getFirst().version() - firstVersion).isLessThan(16);
  }

  @Test
  void packetLossOnAllLinksIsNoWorseThanWithoutSuspensions() {
    TimedLoadScenario control = new TimedLoadScenario(6, 24, Settings.DEFAULTS);
    control.disableSuspensions();
    control.setPacketLossOfAllServers(0.01);
    setPacketLossOfAllServers(0.01);

    Duration controlLatency = control.measureAppends(ofSeconds(10)).getLatency(99);
    Measurement measurement = measureAppends(ofSeconds(10));

    assertThat(measurement.getLatency(99)).isLessThan(controlLatency.multipliedBy(5).dividedBy(4));
    assertThat(measurement.getMinCopyCount()).isEqualTo(3);
  }

  private void assertOnlySuspectIsReplaced() {
    assertOnlySuspectIsReplacedWithin(MAX_SAVE_LATENCY);
  }

  private void assertOnlySuspectIsReplacedWithin(Duration maxLatency) {
    Measurement measurement = measureAppends(ofSeconds(1));

    assertThat(measurement.getLatency(100)).isLessThan(maxLatency);
    assertThat(measurement.getMinCopyCount()).isEqualTo(3);
    assertThat(removedServerIds).containsExactly(suspect.getId());
  }
}

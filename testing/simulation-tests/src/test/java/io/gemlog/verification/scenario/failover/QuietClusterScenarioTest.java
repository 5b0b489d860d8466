package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The idle servers of a large cluster probe seldom, and still notice a fault as soon. */
final class QuietClusterScenarioTest extends ClusterScenario {
  private static final int SERVER_COUNT = 12;
  private static final String LOG = "log";

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private int probeCount;

  QuietClusterScenarioTest() {
    super(SERVER_COUNT, /* shardCount= */ 120, Settings.DEFAULTS, Settings.DEFAULTS);
    network.addObserver(
        (_, _, message) ->
            probeCount += message instanceof Heartbeat || message instanceof LatencyProbe ? 1 : 0);
    measureAppend();
    runFor(ofSeconds(15));
  }

  @Test
  void idleServerSendsAFewProbesAndHeartbeatsPerPeerAndSecond() {
    // At the full rate, each of 11 peers would get 30.
    assertThat(measureProbeRate()).isBetween(20, 50);
  }

  @Test
  void busyServersReturnToTheFullRate() {
    for (int index = 0; index < 3_000; index++) {
      var _ = client.append("log/" + index, new byte[1]);
      runFor(ofMillis(1));
    }

    assertThat(measureProbeRate()).isGreaterThan(150);
    runFor(ofSeconds(3));
    assertThat(measureProbeRate()).isLessThan(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90, 420})
  void firstSaveWaitsOneIntervalForAPausedPrimary(int phaseMillis) {
    runFor(ofMillis(phaseMillis));
    getMember(0).getMachine().getProcess().pause();

    assertThat(measureAppend()).isLessThan(ofMillis(150));
  }

  @Test
  void firstSaveWaitsOnlyTheThresholdForAPausedBackup() {
    getMember(1).getMachine().getProcess().pause();

    assertThat(measureAppend()).isLessThan(ofMillis(50));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 420})
  void membersReplaceAPausedPrimaryAfterTheFailureTimeout(int phaseMillis) {
    disableSuspensions();
    runFor(ofMillis(phaseMillis));
    getMember(0).getMachine().getProcess().pause();

    assertThat(measureAppend()).isLessThan(ofMillis(600));
  }

  @Test
  void cutPathIsAvoidedWithoutAnyWrite() {
    ClusterNode primary = getMember(0);
    ClusterNode backup = getMember(2);
    cutLinks(primary, List.of(backup));
    runFor(ofSeconds(3));

    assertThat(measureAppend()).isLessThan(ofMillis(20));
  }

  @Test
  void clusterIsQuietAgainAfterAFault() {
    getMember(0).getMachine().stallCpu(ofSeconds(1));
    runFor(ofSeconds(15));

    assertThat(cluster.getUnconvergedShards()).isEmpty();
    assertThat(measureProbeRate()).isLessThan(50);
  }

  private ClusterNode getMember(int index) {
    ShardConfiguration shard = cluster.getMonitor().getShardOf(LOG);
    return cluster.getServer(shard.members().get(index).serverId());
  }

  /**
   * Returns the probes, heartbeats and replies that a server sends per second, over the next 2 s.
   */
  private int measureProbeRate() {
    probeCount = 0;
    runFor(ofSeconds(2));
    return probeCount / SERVER_COUNT / 2;
  }

  private Duration measureAppend() {
    long startNanos = simulation.getNowNanos();
    assertThat(awaitResult(client.append(LOG, new byte[1])).copyCount()).isEqualTo(3);
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }
}

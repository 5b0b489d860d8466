package io.gemlog.verification.scenario.witness;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.TimedLoadScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No backoff, throttle or limit keeps a shard of a loaded cluster from using a spare server. */
final class PromptWitnessScenarioTest extends TimedLoadScenario {
  private final List<ClusterNode> servers = cluster.getServers();

  PromptWitnessScenarioTest() {
    super(/* serverCount= */ 6, /* shardCount= */ 240, Settings.DEFAULTS);
  }

  @Test
  void failureAfterRepeatedNetworkOutagesCostsNoCopy() {
    for (int gapSeconds : List.of(2, 3, 4, 6, 10)) {
      servers.forEach(this::cutFromOtherServers);
      runFor(ofMillis(700));
      network.healAllLinks();
      runFor(ofSeconds(gapSeconds));
    }
    servers.forEach(this::cutFromOtherServers);
    runFor(ofMillis(700));
    network.healAllLinks();
    runFor(ofSeconds(3));

    powerOff(servers.getFirst());

    assertThat(measureAppends(ofSeconds(2)).getMinCopyCount()).isEqualTo(3);
  }

  @Test
  void failureAfterRepeatedPausesOfTheSparesCostsNoCopy() {
    for (int round = 0; round < 6; round++) {
      for (ClusterNode server : servers) {
        server.getMachine().getProcess().pause();
        runFor(ofMillis(600));
        server.getMachine().getProcess().resume();
        runFor(ofMillis(600));
      }
    }

    powerOff(servers.getFirst());

    assertThat(measureAppends(ofSeconds(2)).getMinCopyCount()).isEqualTo(3);
  }

  /** The slower commits reduce the throttle to its minimum. */
  @Test
  void restartedServerBecomesWitnessWithinOneSecond() {
    powerOffAllButTwo();
    servers.forEach(server -> server.getDisk().setLatency(Delay.ofMicros(10_000, 12_000)));
    runFor(ofSeconds(1));
    wipe(servers.getFirst());
    messages.select(FetchSnapshot.class).drop();

    restart(servers.getFirst());

    assertThreeCopiesAfterOneSecond();
  }

  /** The outages end at different phases of the peers' attempts to connect. */
  @ParameterizedTest
  @ValueSource(ints = {8_000, 8_250, 8_500, 8_750})
  void reconnectedServerBecomesWitnessWithinOneSecond(int outageMillis) {
    powerOffAllButTwo();
    restart(servers.getFirst());
    runFor(ofSeconds(2));
    cutFromOtherServers(servers.getFirst());
    runFor(ofMillis(outageMillis));

    network.healAllLinks();

    assertThreeCopiesAfterOneSecond();
  }

  @Test
  void learnerThatNeverJoinsDelaysNoWitness() {
    powerOffAllButTwo();
    var requests = messages.select(RequestStream.class);
    messages.select(StartStream.class).where(start -> start.witnessVersion() == 0).drop();

    restart(servers.getFirst());
    waitUntil(requests::wasSent);

    assertThreeCopiesAfterOneSecond();
  }

  @Test
  void quarantinesOfRecoveredDisksCostNoCopy() {
    for (ClusterNode server : servers.subList(0, 3)) {
      server.getDisk().stall(ofMillis(800));
      runFor(ofSeconds(1));
    }

    powerOff(servers.getLast());
    runFor(ofSeconds(2));

    assertThreeCopiesAfterOneSecond();
  }

  private void cutFromOtherServers(ClusterNode server) {
    cutLinks(server, servers.stream().filter(other -> !other.equals(server)).toList());
  }

  private void powerOffAllButTwo() {
    for (ClusterNode server : servers.subList(0, 4)) {
      powerOff(server);
      runFor(ofSeconds(3));
    }
  }

  /** A shard whose members are all stopped cannot appoint a witness. */
  private void assertThreeCopiesAfterOneSecond() {
    runFor(ofSeconds(1));
    assertThat(cluster.getMonitor().getShards())
        .filteredOn(shard -> !shard.isFenced())
        .hasSizeGreaterThan(100)
        .extracting(ShardConfiguration::getCopyCount)
        .allMatch(copyCount -> copyCount >= 3);
  }
}

package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.message.PeerMessage.AcceptHandoff;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.protocol.message.SessionMessage.Relay;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server continues after a pause in which the others have taken its shards. */
final class ReturningServerScenarioTest extends ClusterScenario {
  private static final int PRIMARY_COUNT = 12;

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private final ClusterNode server = cluster.getServer(1);

  ReturningServerScenarioTest() {
    super(
        /* serverCount= */ 4,
        /* shardCount= */ 4 * PRIMARY_COUNT,
        Settings.DEFAULTS,
        Settings.DEFAULTS);
  }

  @BeforeEach
  void pauseServer() {
    appendToLogs();
    assertThat(countPrimaries()).isEqualTo(PRIMARY_COUNT);
    server.getMachine().getProcess().pause();
    for (int round = 0; round < 5; round++) {
      appendToLogs();
      runFor(ofSeconds(1));
    }
    assertThat(countPrimaries()).isZero();
  }

  @Test
  void primariesArriveOneAtATime() {
    server.getMachine().getProcess().resume();

    waitUntil(() -> countPrimaries() > 0);
    runFor(ofMillis(200));

    assertThat(countPrimaries()).isLessThanOrEqualTo(5);
    runFor(ofSeconds(2));
    assertThat(countPrimaries()).isEqualTo(PRIMARY_COUNT);
  }

  @Test
  void handoffWaitsForTheConsentOfItsReceiver() {
    messages.select(AcceptHandoff.class).drop();
    server.getMachine().getProcess().resume();

    runFor(ofSeconds(10));

    assertThat(countPrimaries()).isZero();
    messages.stopDropping();
    waitUntil(() -> countPrimaries() == PRIMARY_COUNT);
  }

  @Test
  void handoffDelayIncludesTheCatchUp() {
    messages.select(RequestStream.class).drop();
    server.getMachine().getProcess().resume();
    runFor(ofSeconds(4));

    messages.stopDropping();
    runFor(ofMillis(2500));

    assertThat(countPrimaries()).isEqualTo(PRIMARY_COUNT);
  }

  @Test
  void clientReconnectsWithoutARelay() {
    var relays = messages.select(Relay.class);
    server.getMachine().getProcess().resume();

    waitUntil(() -> countPrimaries() == PRIMARY_COUNT);

    assertThat(relays.getSent()).isEmpty();
  }

  private void appendToLogs() {
    for (int index = 0; index < 200; index++) {
      var _ = client.append("log/" + index, encode("data"));
    }
    awaitResult(client.append("log/0", encode("data")));
  }

  private long countPrimaries() {
    return cluster.getMonitor().getShards().stream()
        .filter(shard -> shard.getPrimary().serverId() == server.getId())
        .count();
  }
}

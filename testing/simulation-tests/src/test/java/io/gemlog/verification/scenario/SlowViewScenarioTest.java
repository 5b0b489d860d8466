package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import org.junit.jupiter.api.Test;

/** The whole view takes longer to arrive than a server waits for a silent leader. */
final class SlowViewScenarioTest extends ClusterScenario {
  SlowViewScenarioTest() {
    super(/* serverCount= */ 3, /* shardCount= */ 1024, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Test
  void restartedServerRegisters() {
    ClusterNode server = cluster.getServer(3);
    powerOff(server);
    runFor(ofSeconds(4));
    network.limitInboundBandwidth(server.getMachine(), /* bytesPerSecond= */ 4_000);

    restart(server);
    runFor(ofSeconds(20));

    ServerInfo registered = cluster.getMonitor().getView().getServer(server.getId());
    assertThat(registered.toMember().incarnation()).isEqualTo(2);
    assertThat(registered.ready()).isTrue();
  }
}

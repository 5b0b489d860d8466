package io.gemlog.verification.scenario.witness;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import org.junit.jupiter.api.Test;

/** One of two servers with many shards keeps restarting before it has caught up. */
final class RestartingWitnessScenarioTest extends ClusterScenario {
  RestartingWitnessScenarioTest() {
    super(/* serverCount= */ 2, /* shardCount= */ 8_192, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Test
  void appointmentsAreLimitedAndAppendsContinue() {
    ClusterNode restarting = cluster.getServer(2);
    messages.select(FetchSnapshot.class).drop();
    messages.select(RequestStream.class).drop();
    var streams =
        messages
            .select(StartStream.class)
            .where(start -> start.shard() == 0 && start.witnessVersion() > 0);

    for (int count = 0; count < 5; count++) {
      restarting.getMachine().crash();
      restart(restarting);
      runFor(ofSeconds(2));
    }

    assertThat(streams.getSent().stream().map(StartStream::witnessVersion).distinct()).hasSize(3);
    var append = createCaller(cluster.getServerAddresses()).client().append("log", encode("a"));
    assertThat(awaitResult(append).lastEntryNumber()).isEqualTo(1);
  }
}

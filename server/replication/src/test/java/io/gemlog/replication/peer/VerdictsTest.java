package io.gemlog.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerdictsTest {
  private final ReplicationSettings settings = ReplicationSettings.from(Settings.DEFAULTS);

  @Test
  void mutualReportsDoNotOscillate() {
    Verdicts verdicts = new Verdicts();
    List<Peer> peers =
        List.of(createReporter(1, /* slowId= */ 2), createReporter(2, /* slowId= */ 1));

    for (int update = 0; update < 3; update++) {
      verdicts.update(peers, /* nowNanos= */ 0);
      assertThat(peers).allMatch(Peer::isSlow);
    }
  }

  @SuppressWarnings("NullAway") // Only links need the Peers.
  private Peer createReporter(int serverId, int slowId) {
    ServerLocation location = new ServerLocation(new Address("host", serverId), "", "");
    Peer peer =
        new Peer(
            null,
            new ServerInfo(serverId, location, 1, 0, true, 1),
            settings,
            new ReadmissionBackoff(1, 1),
            new Connectivity(settings));
    peer.probing.lastReceived =
        new LatencyProbe(0, true, 0, 0, List.of(slowId), List.of(slowId), true, 0);
    return peer;
  }
}

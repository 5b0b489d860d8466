package io.gemlog.replication.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import org.junit.jupiter.api.Test;

class PeerLatencyTest {
  private final PeerLatency latency = new PeerLatency(ReplicationSettings.from(Settings.DEFAULTS));

  @Test
  void roundTripWithADiscountedPauseIsNoMinimum() {
    latency.startProbe(0);
    latency.recordReply(MILLISECONDS.toNanos(80), 0, 0);

    latency.startProbe(MILLISECONDS.toNanos(100));
    latency.discountPause(MILLISECONDS.toNanos(70), MILLISECONDS.toNanos(170));
    latency.recordReply(MILLISECONDS.toNanos(180), 0, 0);

    assertThat(latency.getMinRoundTripNanos()).isEqualTo(MILLISECONDS.toNanos(80));
  }
}

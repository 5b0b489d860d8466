package io.gemlog.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.PeerMessage.Pace;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerHealthTest {
  private final ReplicationSettings settings = ReplicationSettings.from(Settings.DEFAULTS);
  private final Connectivity connectivity = new Connectivity(settings);
  private final PeerHealth health = new PeerHealth(settings, connectivity);
  private long nowNanos;
  private long counter;

  @BeforeEach
  void receiveFirstHeartbeats() {
    receiveHeartbeats(10, 100);
  }

  @Test
  void peerWithoutDelaysHasTheConfiguredTimeout() {
    assertSuspectedAfter(400);
  }

  @Test
  void latePeerGetsALongerTimeoutUntilItsDelaysEnd() {
    receiveHeartbeats(1, 350);
    assertSuspectedAfter(850);
    receiveHeartbeats(200, 100);
    assertSuspectedAfter(400);
  }

  @Test
  void pauseThatBothServersShareExtendsTheTimeout() {
    pauseBothServers(300);

    assertThat(getStatusAfter(900)).isEqualTo(PeerStatus.LATE);

    receiveHeartbeats(200, 100);
    assertSuspectedAfter(400);
  }

  @Test
  void ownPausePastTheTimeoutDoesNotExtendIt() {
    pauseBothServers(2_000);

    assertSuspectedAfter(400);
  }

  @Test
  void ownPauseDoesNotLookLikeAFirewall() {
    health.recordProbeReply(nowNanos);
    long pauseNanos = TimeUnit.SECONDS.toNanos(8);
    health.discountPause(pauseNanos, nowNanos + pauseNanos);

    assertThat(health.recordProbeReply(nowNanos + pauseNanos + 1)).isFalse();
  }

  @Test
  void delayThatOtherPeersShareExtendsTheTimeout() {
    health.setCommonDelayNanos(TimeUnit.MILLISECONDS.toNanos(250));

    assertSuspectedAfter(850);
  }

  @Test
  void frequentHeartbeatsDoNotShortenTheExtension() {
    receiveHeartbeats(1, 350);
    receiveHeartbeats(500, 2);

    assertThat(getStatusAfter(750)).isEqualTo(PeerStatus.LATE);
  }

  @Test
  void silencePastTheTimeoutDoesNotExtendIt() {
    receiveHeartbeats(1, 500);
    assertSuspectedAfter(400);
  }

  @Test
  void soleFailureTimeoutBoundsTheExtension() {
    receiveHeartbeats(1, 350);
    receiveHeartbeats(1, 800);
    connectivity.recordResponse(nowNanos + TimeUnit.SECONDS.toNanos(1));
    assertThat(getStatusAfter(1499)).isEqualTo(PeerStatus.LATE);
    assertThat(getStatusAfter(1500)).isEqualTo(PeerStatus.FAILED);
  }

  @Test
  void serverThatReachesNoPeerWaitsAQuarterLonger() {
    connectivity.recordResponse(nowNanos + TimeUnit.MILLISECONDS.toNanos(100));

    assertThat(getStatusAfter(1874)).isEqualTo(PeerStatus.SUSPECTED);
    assertThat(getStatusAfter(1875)).isEqualTo(PeerStatus.FAILED);
  }

  private void pauseBothServers(long pauseMillis) {
    long pauseNanos = TimeUnit.MILLISECONDS.toNanos(pauseMillis);
    nowNanos += pauseNanos;
    health.discountPause(pauseNanos, nowNanos);
    receiveHeartbeats(1, 100);
  }

  private void receiveHeartbeats(int count, long intervalMillis) {
    for (int index = 0; index < count; index++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(intervalMillis);
      counter++;
      health.recordHeartbeat(
          new Heartbeat(
              0,
              new Member(2, 1),
              counter,
              counter,
              false,
              0,
              0,
              false,
              /* failingReads= */ false,
              Pace.FULL),
          nowNanos);
    }
  }

  private void assertSuspectedAfter(long silenceMillis) {
    assertThat(getStatusAfter(silenceMillis - 1)).isEqualTo(PeerStatus.LATE);
    assertThat(getStatusAfter(silenceMillis)).isEqualTo(PeerStatus.SUSPECTED);
  }

  private PeerStatus getStatusAfter(long silenceMillis) {
    return health.getStatus(nowNanos + TimeUnit.MILLISECONDS.toNanos(silenceMillis));
  }
}

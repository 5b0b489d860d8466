package io.gemlog.http.transport;

import static io.gemlog.http.transport.SocketLiveness.CHECK_INTERVAL_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.http.transport.SocketLiveness.Action;
import org.junit.jupiter.api.Test;

class SocketLivenessTest {
  private final SocketLiveness liveness = new SocketLiveness();

  /** Runs {@code traffic} before each check, until one has {@code expected} as its result. */
  private int countSecondsUntil(Action expected, Runnable traffic) {
    int seconds = 0;
    Action action;
    do {
      traffic.run();
      seconds += CHECK_INTERVAL_SECONDS;
      action = liveness.runCheck();
    } while (action == Action.NONE && seconds < 1000);
    assertThat(action).isEqualTo(expected);
    return seconds;
  }

  @Test
  void aPeerThatAnswersHeartbeatsStays() {
    for (int count = 0; count < 3; count++) {
      assertThat(countSecondsUntil(Action.SEND_HEARTBEAT, () -> {})).isEqualTo(25);
      liveness.recordOutput(10);
      liveness.recordInput();
    }
  }

  @Test
  void aPeerThatOnlySendsGetsHeartbeats() {
    assertThat(countSecondsUntil(Action.SEND_HEARTBEAT, liveness::recordInput)).isEqualTo(25);
  }

  @Test
  void aSilentPeerIsClosedAlthoughItGetsDeliveries() {
    Runnable delivery = () -> liveness.recordOutput(5000);
    assertThat(countSecondsUntil(Action.SEND_HEARTBEAT, delivery)).isEqualTo(25);
    assertThat(countSecondsUntil(Action.CLOSE, delivery)).isEqualTo(15);
  }

  @Test
  void aHeartbeatMayWaitBehindADownload() {
    liveness.recordOutput(100 * (4 << 10));
    assertThat(countSecondsUntil(Action.SEND_HEARTBEAT, () -> {})).isEqualTo(25);
    assertThat(countSecondsUntil(Action.CLOSE, () -> {})).isEqualTo(75 + 15);
  }
}

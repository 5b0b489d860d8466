package io.gemlog.verification.scenario.subscription;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.presence.PresenceFrame;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.runtime.PresenceBroadcast;
import io.gemlog.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A listing that continues in a later round, whose pages it shares with another watcher. */
final class PresenceListingTest {
  private static final long LAST_ID = 29;

  private final Simulation simulation = new Simulation(1);
  private final PresenceBroadcast<PresenceFrame> broadcast =
      new PresenceBroadcast<>(simulation.addMachine("server").startProcess(), frame -> frame);

  private static final class Watcher implements PresenceBroadcast.Watcher<PresenceFrame> {
    final List<PresenceFrame> frames = new ArrayList<>();
    int maxFrameCount = Integer.MAX_VALUE;
    Runnable frameAction = () -> {};

    @Override
    public boolean acceptsFrame() {
      return frames.size() < maxFrameCount;
    }

    @Override
    public void sendFrame(PresenceFrame frame) {
      frames.add(frame);
      frameAction.run();
    }
  }

  @Test
  void noOlderValueFollowsAListedOne() {
    for (long connectionId = 0; connectionId <= LAST_ID; connectionId++) {
      putState(connectionId, 1);
    }
    Watcher fast = new Watcher();
    Watcher slow = new Watcher();
    slow.maxFrameCount = 1;
    broadcast.addWatcher(fast);
    broadcast.addWatcher(slow);
    simulation.runFor(ofSeconds(1));

    slow.maxFrameCount = Integer.MAX_VALUE;
    fast.frameAction =
        () -> {
          fast.frameAction = () -> {};
          putState(LAST_ID, 3);
        };
    putState(LAST_ID, 2);
    simulation.runFor(ofSeconds(1));

    assertThat(slow.frames.get(1).endsListing()).isTrue();
    assertThat(slow.frames.get(1).states().getLast().connectionId()).isEqualTo(LAST_ID);
    assertThat(
            slow.frames.stream()
                .flatMap(frame -> frame.states().stream())
                .filter(state -> state.connectionId() == LAST_ID)
                .map(PresenceState::epoch))
        .containsOnly(3L);
  }

  private void putState(long connectionId, long epoch) {
    broadcast.putState(new PresenceState(connectionId, epoch, "", new byte[1000]));
  }
}

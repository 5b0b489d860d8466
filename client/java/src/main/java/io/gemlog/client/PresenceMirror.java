package io.gemlog.client;

import io.gemlog.protocol.presence.PresenceFrame;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Turns the frames of successive primaries into one sequence of changes. A new primary starts
 * without states, so one that its listing lacks stays until its owner has had time to resend it.
 * Owned by the loop.
 */
final class PresenceMirror {
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;
  private final Consumer<List<PresenceState>> listener;
  private final boolean reportsOrderChanges;
  private final Alarm graceAlarm;
  private final Map<Long, PresenceState> statesById = new LinkedHashMap<>(2);
  private final Set<Long> unconfirmedIds = new LinkedHashSet<>(0);
  private boolean listed;

  PresenceMirror(
      EventLoop loop, Consumer<List<PresenceState>> listener, boolean reportsOrderChanges) {
    this.loop = loop;
    this.listener = listener;
    this.reportsOrderChanges = reportsOrderChanges;
    this.graceAlarm = new Alarm(loop, this::removeUnconfirmedStates);
  }

  void applyFrame(PresenceFrame frame) {
    if (frame.startsListing()) {
      graceAlarm.cancel();
      unconfirmedIds.addAll(statesById.keySet());
    }
    List<PresenceState> changes = new ArrayList<>(frame.states().size());
    for (PresenceState state : frame.states()) {
      if (applyState(state)) {
        changes.add(state);
      }
    }
    if (frame.endsListing() && !unconfirmedIds.isEmpty()) {
      graceAlarm.setNoLaterThan(loop.getNanoTime() + GRACE_NANOS);
    }
    if (!listed && frame.endsListing()) {
      listed = true;
      listener.accept(List.copyOf(statesById.values()));
    } else {
      reportChanges(changes);
    }
  }

  /** Returns whether a listener can tell {@code state} from the previous one. */
  private boolean applyState(PresenceState state) {
    long connectionId = state.connectionId();
    PresenceState previous = statesById.get(connectionId);
    if (previous != null
        && state.epoch() < previous.epoch()
        && unconfirmedIds.contains(connectionId)) {
      return false; // The owner's former gateway has reached the new primary first.
    }
    unconfirmedIds.remove(connectionId);
    if (state.value() == null) {
      return statesById.remove(connectionId) != null;
    }
    statesById.put(connectionId, state);
    return previous == null
        || !Arrays.equals(previous.value(), state.value())
        || !previous.subject().equals(state.subject())
        || (reportsOrderChanges
            && (previous.epoch() != state.epoch() || previous.sequence() != state.sequence()));
  }

  private void removeUnconfirmedStates() {
    List<PresenceState> removals = new ArrayList<>();
    for (long connectionId : unconfirmedIds) {
      PresenceState state = statesById.remove(connectionId);
      if (state != null) {
        removals.add(state.toRemoval());
      }
    }
    unconfirmedIds.clear();
    reportChanges(removals);
  }

  private void reportChanges(List<PresenceState> changes) {
    if (listed && !changes.isEmpty()) {
      listener.accept(changes);
    }
  }
}

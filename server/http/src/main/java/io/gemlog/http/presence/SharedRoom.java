package io.gemlog.http.presence;

import io.gemlog.client.Presence;
import io.gemlog.http.presence.PresenceChunks.EncodedFrame;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.runtime.PresenceBroadcast;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One watch of a log's presence, and a copy of its states, which all tabs of an event loop share.
 * Owned by that loop.
 */
final class SharedRoom implements Presence.Listener, Presence.DelegateListener {
  /** The memory of a room without states. */
  static final int BASE_BYTES = 2048;

  final String name;
  final PresenceBroadcast<EncodedFrame> broadcast;
  final Presence presence;
  private final PresenceApi owner;
  private final Set<PresenceTab> tabs = new LinkedHashSet<>(2);

  /** An empty state, while a provider uses the awareness log of this name through this loop. */
  private Presence.@Nullable Delegate logMarker;

  private long logMarkerDeadlineNanos;

  /** Whether the primary's first listing has arrived. */
  private boolean listed;

  private boolean closed;

  /** {@link #BASE_BYTES} must have been charged. */
  SharedRoom(PresenceApi owner, String name) {
    this.owner = owner;
    this.name = name;
    this.broadcast = new PresenceBroadcast<>(owner.loop, PresenceChunks::encodeFrame);
    this.presence = owner.client.presence(name, this);
  }

  /** {@code tab} must count as a live reader, which {@link #removeTab} releases. */
  void addTab(PresenceTab tab) {
    tabs.add(tab);
    if (listed) {
      broadcast.addWatcher(tab);
    }
  }

  void removeTab(PresenceTab tab) {
    tabs.remove(tab);
    owner.readerLimit.releaseReader();
    broadcast.removeWatcher(tab);
    closeIfUnused();
  }

  void keepLogMarker(long deadlineNanos) {
    logMarkerDeadlineNanos = deadlineNanos;
    if (logMarker == null) {
      logMarker = presence.addDelegate("", owner.loop.getRandom().nextLong(), 1, new byte[0], this);
    }
  }

  /** Removes an expired marker, and the tabs whose tokens have expired or are revoked. */
  void removeExpiredStates(long nowNanos) {
    if (tabs.stream().anyMatch(PresenceTab::hasInvalidToken)) {
      tabs.stream().filter(PresenceTab::hasInvalidToken).toList().forEach(PresenceTab::endResponse);
    }
    if (logMarker != null && nowNanos >= logMarkerDeadlineNanos) {
      logMarker.detach();
      logMarker = null;
      closeIfUnused();
    }
  }

  @Override
  public void onChanges(List<PresenceState> changes) {
    for (PresenceState state : changes) {
      if (!owner.memory.tryAddBytes(broadcast.getTable().getGrowthBytes(state))) {
        endTabs(owner.memory.describeRefusal());
        return;
      }
      broadcast.putState(state);
    }
    if (!listed) {
      listed = true;
      tabs.forEach(broadcast::addWatcher);
    }
  }

  @Override
  public boolean receivesOrderChanges() {
    return true;
  }

  /** The next request for the awareness log adds the marker again. */
  @Override
  public void onRefusal(String message) {
    logMarkerDeadlineNanos = 0;
  }

  @Override
  public void onSuperseded() {
    logMarkerDeadlineNanos = 0;
  }

  /** It runs in a later task, since a rejection precedes the first tab. */
  @Override
  public void onError(Throwable failure) {
    owner.loop.execute(() -> endTabs(String.valueOf(failure.getMessage())));
  }

  private void endTabs(String reason) {
    logMarker = null;
    for (PresenceTab tab : List.copyOf(tabs)) {
      tab.onRefusal(reason);
      tab.endResponse();
    }
    closeIfUnused();
  }

  private void closeIfUnused() {
    if (tabs.isEmpty() && logMarker == null && !closed) {
      closed = true;
      presence.close();
      owner.memory.tryAddBytes(-BASE_BYTES - broadcast.getTable().getHeapBytes());
      owner.removeRoom(this);
    }
  }
}

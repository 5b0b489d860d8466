package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.presence.PresenceChange;
import io.gemlog.protocol.presence.PresenceFrame;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.protocol.presence.PresenceTable;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.PresenceBroadcast;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The presence of one log at its primary. Each state belongs to the watch that last set it, or
 * lingers until its removal. Owned by the loop.
 */
final class PresenceRoom {
  static final int MAX_STATE_COUNT = 10_000;
  static final int MAX_HEAP_BYTES = 16 << 20;

  /** A room without states. It is charged without a test, since its first watch has had one. */
  private static final int BASE_BYTES = 1536;

  /** Identifies a state across rooms. */
  record StateKey(PresenceRoom room, long connectionId) {}

  final LogName name;
  final int shard;
  final PresenceBroadcast<PresenceFrame> broadcast;
  private final PresenceRooms rooms;
  private final MemoryAccount memory;
  private final PresenceTable table;
  private final Set<PresenceWatch> watches = new LinkedHashSet<>(2);
  private final Map<Long, PresenceWatch> ownersById = new HashMap<>(2);

  PresenceRoom(PresenceRooms rooms, LogName name, int shard) {
    this.rooms = rooms;
    this.memory = rooms.quota.getMemory();
    this.name = name;
    this.shard = shard;
    this.broadcast = new PresenceBroadcast<>(rooms.loop, Function.identity());
    this.table = broadcast.getTable();
    memory.addBytes(BASE_BYTES + name.getBytes().length);
  }

  void addWatch(PresenceWatch watch) {
    watches.add(watch);
    broadcast.addWatcher(watch);
  }

  /** The states of {@code watch} linger, so that their owners can move to another gateway. */
  void removeWatch(PresenceWatch watch) {
    watches.remove(watch);
    broadcast.removeWatcher(watch);
    for (long connectionId : watch.ownedIds) {
      ownersById.remove(connectionId);
      rooms.scheduleRemoval(new StateKey(this, connectionId), PresenceRooms.LOST_WATCH_TICKS);
    }
    removeIfUnused();
  }

  /** Applies a valid {@code change}, or has {@code watch} report the limit that it exceeds. */
  void applyChange(PresenceWatch watch, PresenceChange change) {
    PresenceState state = change.toState();
    long connectionId = state.connectionId();
    PresenceState current = table.findState(connectionId);
    if (current == null
        ? rooms.predatesRemoval(name, state)
        : state.epoch() < current.epoch() || !state.subject().equals(current.subject())) {
      return;
    }
    if (current == null && state.value() == null) {
      rooms.recordRemoval(name, state);
      return;
    }
    String excess = findExcess(state, current == null);
    if (excess != null) {
      watch.refuseChange(connectionId, excess);
    } else if (state.value() != null) {
      if (!watch.equals(ownersById.get(connectionId))) {
        releaseState(connectionId);
        ownersById.put(connectionId, watch);
        watch.ownedIds.add(connectionId);
      }
      putState(state);
    } else if (change.lingers()) {
      releaseState(connectionId);
      rooms.scheduleRemoval(new StateKey(this, connectionId), PresenceRooms.LOST_SOCKET_TICKS);
    } else {
      releaseState(connectionId);
      putState(state.toRemoval());
    }
  }

  private @Nullable String findExcess(PresenceState state, boolean added) {
    int growthBytes = table.getGrowthBytes(state);
    if (growthBytes <= 0) {
      return null;
    }
    if (added && table.getStateCount() == MAX_STATE_COUNT) {
      return "presence states=%d exceeds the limit of %d for one log"
          .formatted(MAX_STATE_COUNT + 1, MAX_STATE_COUNT);
    }
    if (table.getHeapBytes() + growthBytes > MAX_HEAP_BYTES) {
      return "presence bytes=%d exceeds the limit of %d for one log"
          .formatted(table.getHeapBytes() + growthBytes, MAX_HEAP_BYTES);
    }
    return memory.hasCapacity(growthBytes, table.getHeapBytes())
        ? null
        : memory.describeRefusal(growthBytes);
  }

  /** Takes a state from its watch, or cancels its removal. */
  private void releaseState(long connectionId) {
    PresenceWatch owner = ownersById.remove(connectionId);
    if (owner == null) {
      rooms.cancelRemoval(new StateKey(this, connectionId));
    } else {
      owner.ownedIds.remove(connectionId);
    }
  }

  private void putState(PresenceState state) {
    if (state.value() == null) {
      rooms.recordRemoval(name, state);
    }
    memory.addBytes(table.getGrowthBytes(state));
    broadcast.putState(state);
  }

  void removeLingeringState(long connectionId) {
    PresenceState state = table.findState(connectionId);
    if (state != null) {
      putState(state.toRemoval());
    }
    removeIfUnused();
  }

  private void removeIfUnused() {
    if (watches.isEmpty() && table.getStateCount() == 0) {
      memory.addBytes(-BASE_BYTES - name.getBytes().length);
      rooms.removeRoom(this);
    }
  }

  void redirectWatches() {
    List.copyOf(watches).forEach(PresenceWatch::endWithRedirect);
  }
}

package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.runtime.EventLoop;
import io.gemlog.server.PresenceRoom.StateKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The presence of all logs whose primary is this server. Its timeouts are counted in ticks, so a
 * pause of the server removes nobody. Without presence, it has no timer. Owned by the loop.
 */
final class PresenceRooms {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A tab whose socket has closed needs a handshake to return. */
  static final int LOST_SOCKET_TICKS = 4;

  /** All tabs of a gateway return at once. */
  static final int LOST_WATCH_TICKS = 12;

  /** Far more than the tabs that move and then leave while their former sockets time out. */
  private static final int MAX_LAST_EPOCH_COUNT = 1 << 14;

  final EventLoop loop;
  final Quota quota;
  private final Int2ObjectHashMap<Map<LogName, PresenceRoom>> roomsByShard =
      new Int2ObjectHashMap<>();
  private final Set<SessionPresence> sessions = new LinkedHashSet<>();
  private final Map<StateKey, Long> removalTicks = new LinkedHashMap<>();

  /** Of the removed states that had moved, oldest first. A former gateway may still resend them. */
  private final SequencedMap<Long, Long> lastEpochsByHash = new LinkedHashMap<>();

  private long tickCount;
  private boolean ticking;

  PresenceRooms(EventLoop loop, Quota quota) {
    this.loop = loop;
    this.quota = quota;
  }

  PresenceRoom getRoom(int shard, LogName name) {
    return roomsByShard
        .computeIfAbsent(shard, _ -> new LinkedHashMap<>())
        .computeIfAbsent(name, _ -> new PresenceRoom(this, name, shard));
  }

  void removeRoom(PresenceRoom room) {
    Map<LogName, PresenceRoom> rooms = roomsByShard.get(room.shard);
    if (rooms != null) {
      rooms.remove(room.name, room);
    }
  }

  /** The clients resend their states to the next primary. */
  void stopShard(int shard) {
    Map<LogName, PresenceRoom> rooms = roomsByShard.remove(shard);
    if (rooms != null) {
      rooms.values().forEach(PresenceRoom::redirectWatches);
    }
  }

  void recordRemoval(LogName name, PresenceState state) {
    if (state.epoch() > 1) {
      lastEpochsByHash.putLast(name.getHash() ^ state.connectionId(), state.epoch());
      if (lastEpochsByHash.size() > MAX_LAST_EPOCH_COUNT) {
        lastEpochsByHash.pollFirstEntry();
      }
    }
  }

  /** Returns whether the connection of {@code state} has left in a higher epoch. */
  boolean predatesRemoval(LogName name, PresenceState state) {
    return state.epoch() < lastEpochsByHash.getOrDefault(name.getHash() ^ state.connectionId(), 0L);
  }

  void addSession(SessionPresence session) {
    sessions.add(session);
    scheduleTick();
  }

  void removeSession(SessionPresence session) {
    sessions.remove(session);
  }

  void scheduleRemoval(StateKey key, int delayTicks) {
    removalTicks.put(key, tickCount + delayTicks);
  }

  void cancelRemoval(StateKey key) {
    removalTicks.remove(key);
  }

  private void scheduleTick() {
    if (!ticking && !(sessions.isEmpty() && removalTicks.isEmpty())) {
      ticking = true;
      loop.schedule(TICK_NANOS, this::handleTick);
    }
  }

  private void handleTick() {
    tickCount++;
    List.copyOf(sessions).forEach(SessionPresence::handleTick);
    List<StateKey> dueKeys = new ArrayList<>();
    removalTicks.forEach(
        (key, tick) -> {
          if (tick <= tickCount) {
            dueKeys.add(key);
          }
        });
    for (StateKey key : dueKeys) {
      removalTicks.remove(key);
      key.room().removeLingeringState(key.connectionId());
    }
    ticking = false;
    scheduleTick();
  }
}

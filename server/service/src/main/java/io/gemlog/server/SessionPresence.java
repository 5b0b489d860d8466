package io.gemlog.server;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.PresenceMessage.SetPresence;
import io.gemlog.protocol.message.PresenceMessage.WatchPresence;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.presence.PresenceChange;
import io.gemlog.protocol.presence.PresenceFrame;
import io.gemlog.protocol.presence.PresenceTable;
import io.gemlog.runtime.Connection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The presence watches of one client connection. They end when the client has been silent for 10 s,
 * which costs one probe per connection, however many states it has. Owned by the loop.
 */
final class SessionPresence {
  private static final int WATCH_BYTES = 512;

  /** A client that only listens pings after 5 s without input. */
  private static final int PROBE_TICKS = 24;

  private static final int TIMEOUT_TICKS = 40;

  final Connection connection;
  private final PresenceRooms rooms;
  private final ClientSession session;
  private final Map<Long, PresenceWatch> watchesById = new LinkedHashMap<>();

  /** The watches that wait for the connection's output to drain. */
  private final Set<PresenceWatch> blockedWatches = new LinkedHashSet<>();

  private int silentTicks;

  SessionPresence(PresenceRooms rooms, ClientSession session, Connection connection) {
    this.rooms = rooms;
    this.session = session;
    this.connection = connection;
  }

  void recordInput() {
    silentTicks = 0;
  }

  /** This server must be the primary of {@code shard}. */
  void addWatch(WatchPresence request, int shard) {
    long requestId = request.requestId();
    removeWatch(requestId);
    if (!rooms.quota.tryAcquire(WATCH_BYTES, (long) WATCH_BYTES * watchesById.size())) {
      session.refuseRequest(
          requestId, RefusalCode.OVERLOADED, rooms.quota.describeRefusal(WATCH_BYTES));
      return;
    }
    PresenceWatch watch = new PresenceWatch(this, requestId, rooms.getRoom(shard, request.name()));
    watchesById.put(requestId, watch);
    watch.room.addWatch(watch);
    rooms.addSession(this);
  }

  void applyChanges(SetPresence request) {
    PresenceWatch watch = watchesById.get(request.requestId());
    if (watch == null) {
      return;
    }
    try {
      Limits.checkLimit("presence changes", request.changes().size(), SetPresence.MAX_CHANGE_COUNT);
      request.changes().forEach(PresenceChange::validate);
    } catch (IllegalArgumentException e) {
      removeWatch(watch.requestId);
      session.refuseRequest(watch.requestId, RefusalCode.INVALID, String.valueOf(e.getMessage()));
      return;
    }
    for (PresenceChange change : request.changes()) {
      watch.room.applyChange(watch, change);
    }
  }

  void addCredit(GrantCredit grant) {
    PresenceWatch watch = watchesById.get(grant.requestId());
    if (watch != null) {
      watch.addCredit(grant.creditBytes());
    }
  }

  /** Returns whether a frame fits the connection, or resumes {@code watch} at the next tick. */
  boolean admitFrame(PresenceWatch watch) {
    boolean fits =
        connection.getQueuedBytes() < OutputLimit.MIN_BYTES
            && connection.hasBufferCapacity(PresenceTable.FRAME_BYTES);
    if (!fits) {
      blockedWatches.add(watch);
    }
    return fits;
  }

  void handleTick() {
    if (watchesById.isEmpty()) {
      return;
    }
    blockedWatches.forEach(PresenceWatch::resumeFrames);
    blockedWatches.clear();
    if (++silentTicks == PROBE_TICKS) {
      watchesById.values().iterator().next().sendFrame(PresenceFrame.PROBE);
    } else if (silentTicks == TIMEOUT_TICKS) {
      for (long requestId : List.copyOf(watchesById.keySet())) {
        removeWatch(requestId);
        session.refuseRequest(requestId, RefusalCode.UNAVAILABLE, "the client was silent");
      }
    }
  }

  void redirectWatch(long requestId) {
    removeWatch(requestId);
    session.redirectRequest(requestId);
  }

  void removeWatch(long requestId) {
    PresenceWatch watch = watchesById.remove(requestId);
    if (watch != null) {
      rooms.quota.release(1, WATCH_BYTES);
      blockedWatches.remove(watch);
      watch.room.removeWatch(watch);
      if (watchesById.isEmpty()) {
        rooms.removeSession(this);
      }
    }
  }

  void close() {
    List.copyOf(watchesById.keySet()).forEach(this::removeWatch);
  }
}

package io.gemlog.server;

import io.gemlog.protocol.message.PresenceMessage.PresenceRefusal;
import io.gemlog.protocol.message.PresenceMessage.PresenceUpdate;
import io.gemlog.protocol.message.PresenceMessage.WatchPresence;
import io.gemlog.protocol.presence.PresenceFrame;
import io.gemlog.runtime.PresenceBroadcast;
import java.util.LinkedHashSet;
import java.util.Set;

/** One client's watch of a {@link PresenceRoom}. Owned by the loop. */
final class PresenceWatch implements PresenceBroadcast.Watcher<PresenceFrame> {
  final long requestId;
  final PresenceRoom room;

  /** Maintained by the room. */
  final Set<Long> ownedIds = new LinkedHashSet<>(2);

  private final SessionPresence session;
  private long creditBytes = WatchPresence.CREDIT_BYTES;

  PresenceWatch(SessionPresence session, long requestId, PresenceRoom room) {
    this.session = session;
    this.requestId = requestId;
    this.room = room;
  }

  void addCredit(int bytes) {
    creditBytes = Math.min(WatchPresence.CREDIT_BYTES, creditBytes + bytes);
    resumeFrames();
  }

  void resumeFrames() {
    room.broadcast.resumeWatcher(this);
  }

  @Override
  public boolean acceptsFrame() {
    return creditBytes > 0 && session.admitFrame(this);
  }

  @Override
  public void sendFrame(PresenceFrame frame) {
    creditBytes -= frame.getCostBytes();
    session.connection.sendBatched(new PresenceUpdate(requestId, frame));
  }

  void refuseChange(long connectionId, String message) {
    session.connection.send(new PresenceRefusal(requestId, connectionId, message));
  }

  void endWithRedirect() {
    session.redirectWatch(requestId);
  }
}

package io.gemlog.protocol.message;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.presence.PresenceChange;
import io.gemlog.protocol.presence.PresenceFrame;
import java.util.List;

/**
 * Presence between a client and the primary of a log's shard, which holds it only in memory. A
 * watch is controlled like a subscription, with {@link ClientMessage.GrantCredit}, {@link
 * ClientMessage.Unsubscribe} and {@link ClientMessage.Refusal}. These messages need version 3.
 */
public sealed interface PresenceMessage extends Message {
  /** Identifies the watch. */
  long requestId();

  /** Starts a watch, whose first frames list every state. The log need not exist. */
  record WatchPresence(long requestId, LogName name) implements PresenceMessage {
    /** The credit with which a watch starts. The primary sends while it is positive. */
    public static final int CREDIT_BYTES = 256 << 10;

    @Override
    public void writeTo(ByteWriter writer) {
      name.writeTo(writer.writeVarLong(requestId));
    }

    static WatchPresence readFrom(ByteReader reader) {
      return new WatchPresence(reader.readVarLong(), LogName.readFrom(reader));
    }
  }

  /** Changes states in the log of a watch. They are removed soon after that watch has ended. */
  record SetPresence(long requestId, List<PresenceChange> changes) implements PresenceMessage {
    public static final int MAX_CHANGE_COUNT = 32;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeList(changes, PresenceChange::writeTo);
    }

    static SetPresence readFrom(ByteReader reader) {
      return new SetPresence(reader.readVarLong(), reader.readList(PresenceChange::readFrom));
    }
  }

  /** The next frame of a watch. */
  record PresenceUpdate(long requestId, PresenceFrame frame) implements PresenceMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      frame.writeTo(writer.writeVarLong(requestId));
    }

    static PresenceUpdate readFrom(ByteReader reader) {
      return new PresenceUpdate(reader.readVarLong(), PresenceFrame.readFrom(reader));
    }
  }

  /** Says that one change has exceeded a limit, and had no effect. The watch continues. */
  record PresenceRefusal(long requestId, long connectionId, String message)
      implements PresenceMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeLong(connectionId).writeString(message);
    }

    static PresenceRefusal readFrom(ByteReader reader) {
      return new PresenceRefusal(reader.readVarLong(), reader.readLong(), reader.readString());
    }
  }
}
